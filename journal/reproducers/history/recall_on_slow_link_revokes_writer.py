#!/usr/bin/env python3
"""CO8, LB16: a holder that answers a recall keeps its writes.

Trigger: loopback carries 50 Mbit/s. A library client writes 3 x 256 KiB to each of 85 stripes,
and after they have returned another client reads on a writable handle. No fault.
Expected: the read waits for the transfer, and close succeeds. Got: EIO after one lease.
The control does not read.
"""
import os
import subprocess
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check

STRIPE_COUNT, PIECE_SIZE = 85, 256 * 1024


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 4)
    writer, reader, data = Library(cluster.config), Library(cluster.config), os.urandom(PIECE_SIZE)
    handle = writer.open_file("/checkpoint", stripe_count=STRIPE_COUNT)
    other_handle = reader.open_file("/checkpoint")
    subprocess.run("tc qdisc add dev lo root tbf rate 50mbit burst 256k latency 20ms".split(),
                   check=True)
    start_time = time.monotonic()
    for piece in range(3):
        for stripe in range(STRIPE_COUNT):
            writer.write_bytes(handle, data, stripe * MIB + piece * PIECE_SIZE)
    print(f"the writes took {time.monotonic() - start_time:.2f} s")
    if not IS_CONTROL:
        reader.read_bytes(other_handle, 4, 0)
    outcome = get_outcome(writer.close_file, handle)
    duration = time.monotonic() - start_time
    return outcome == "ok", "close ok", f"close {outcome} after {duration:.0f} s"


run_check(check_promise)

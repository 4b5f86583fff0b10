#!/usr/bin/env python3
"""CO8, CO31, LB16: a drain causes no application error, and a holder that answers keeps its writes.

Trigger: a library handle has 600 MiB of uncommitted writes. The operator drains one of the
file's servers and then recalls the file. The copy to the new replica takes longer than a lease,
because the network carries 400 Mbit/s. No node fails.
Expected: close succeeds. Got: the layout is revoked after one lease, and close gives EIO.
--control leaves out the recall, and --no-drain the drain. --reader replaces the recall with a
read by another client on a writable handle.
"""
import os
import subprocess
import sys
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check, wait_until

SIZE_MIB = 600


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 3, "--move-delay", "1s")
    writer, block = Library(cluster.config), os.urandom(MIB)
    handle = writer.open_file("/checkpoint", stripe_count=1)
    for index in range(SIZE_MIB):
        writer.write_bytes(handle, block, index * MIB)
    time.sleep(3)
    subprocess.run("tc qdisc add dev lo root tbf rate 400mbit burst 256k latency 20ms".split(),
                   check=True)
    if "--no-drain" not in sys.argv:
        source = max(cluster.get_status()["data_servers"], key=lambda s: s["used_bytes"])
        cluster.require_cli("drain", source["name"])
        assert wait_until(lambda: "syncing" in str(cluster.get_layout("/checkpoint")), 90)
    start_time = time.monotonic()
    if "--reader" in sys.argv:
        reader = Library(cluster.config)
        print("read:", reader.read_bytes(reader.open_file("/checkpoint"), 4, 0))
    elif not IS_CONTROL:
        print("recall:", cluster.require_cli("recall", "/checkpoint", "--json").strip())
    outcome = get_outcome(writer.close_file, handle)
    duration = time.monotonic() - start_time
    size = cluster.require_cli("stat", "--json", "/checkpoint").split('"size":')[1].split(",")[0]
    return (outcome == "ok" and int(size) == SIZE_MIB * MIB, f"close ok and size {SIZE_MIB * MIB}",
            f"close {outcome} after {duration:.0f} s and size {size}")


run_check(check_promise)

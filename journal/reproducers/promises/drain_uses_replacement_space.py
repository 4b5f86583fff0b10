#!/usr/bin/env python3
"""SP5, CO31: while a file is open for writing, its servers keep room to replace one of them.

Trigger: a handle has 300 MiB of uncommitted writes on six of seven servers. Closed files fill the
cluster to 68%. The seventh server is drained. Then another one is killed, the first failure.
Expected: the drain leaves room for a replacement or is refused, and close succeeds.
Got: ETIMEDOUT after 120 s. The control leaves out the drain.
"""
import os
import signal
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, run_check
from link_support import get_outcome_within


def write_file(client, path, size_mib, **options):
    handle, block = client.open_file(path, **options), os.urandom(MIB)
    for index in range(size_mib):
        client.write_bytes(handle, block, index * MIB)
    return handle


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 6, "--capacity", "256MiB", "--move-delay", "1s",
                      "--io-threads", 1)
    client = Library(cluster.config)
    handle = write_file(client, "/output", 300, stripe_count=6)
    cluster.start_nodes(["ds6"])
    time.sleep(2)
    for index in range(44):
        client.close_file(write_file(client, f"/filler{index}", 7))
    time.sleep(2)
    if not IS_CONTROL:
        print("drain:", cluster.run_cli("drain", "--wait", "ds6", timeout=60).returncode)
    time.sleep(2)
    print({s["name"]: s["used_bytes"] // MIB for s in cluster.get_status()["data_servers"]})
    cluster.send_signal(["ds1"], signal.SIGKILL)
    outcome, duration = get_outcome_within(160, client.close_file, handle)
    return outcome == "ok", "close ok", f"close {outcome} after {duration} s"


run_check(check_promise)

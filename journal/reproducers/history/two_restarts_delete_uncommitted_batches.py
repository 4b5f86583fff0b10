#!/usr/bin/env python3
"""LB16, CO35, CO37: data servers that restart only delay calls, and no needed replica is deleted.

Trigger: a library handle has 300 MiB of returned writes, durable on both mirrors. One mirror is
killed, and the other while the replacement copies from it. Both return 3 s later with intact disks.
Expected: close succeeds. Got: two new replicas count as in sync without the batches, both intact
ones are deleted, and close gives EIO.
The control kills both mirrors at the same time.
"""
import os
import signal
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check, wait_until

SIZE_MIB = 300


def get_used_mib(cluster):
    return {s["name"]: s["used_bytes"] // MIB for s in cluster.get_status()["data_servers"]}


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 4)
    writer, block = Library(cluster.config), os.urandom(MIB)
    handle = writer.open_file("/checkpoint", stripe_count=1)
    for index in range(SIZE_MIB):
        writer.write_bytes(handle, block, index * MIB)
    time.sleep(3)
    mirrors = [name for name, used_mib in get_used_mib(cluster).items() if used_mib >= SIZE_MIB]
    assert len(mirrors) == 2, f"expected 2 mirrors, got {mirrors}"
    cluster.send_signal(mirrors if IS_CONTROL else mirrors[:1], signal.SIGKILL)
    if not IS_CONTROL:
        assert wait_until(lambda: "syncing" in str(cluster.get_layout("/checkpoint")), 10, 0.005)
        cluster.send_signal(mirrors[1:], signal.SIGKILL)
    time.sleep(3)
    cluster.start_nodes(mirrors)
    assert wait_until(cluster.is_healthy, 60)
    time.sleep(2)
    print(f"mirrors were {mirrors}; used MiB {get_used_mib(cluster)}")
    outcome = get_outcome(writer.close_file, handle)
    return outcome == "ok", "close ok", f"close {outcome}"


run_check(check_promise)

#!/usr/bin/env python3
"""CO30, CO31, CO35: a server with an empty disk catches up, and a drain deletes no last copy.

Trigger: 40 handles have uncommitted writes on four servers with two disks each. One disk is
replaced as docs/disks.md describes, and each handle writes again. Once status shows no degraded
stripe, the other servers are drained and undrained, one at a time.
Expected: close succeeds. Got: a target copies from the emptied mirror, the drain deletes the only
copy, and close gives EIO. The control replaces no disk.
"""
import os
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check, wait_until
from disk_support import add_second_disks, attach_disk, detach_disk

SERVERS = [f"ds{index}" for index in range(4)]


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 4, "--move-delay", "1s", "--io-threads", 1)
    add_second_disks(cluster, SERVERS)
    assert wait_until(cluster.is_healthy, 30)
    client = Library(cluster.config)
    handles = [client.open_file(f"/output{index}", stripe_count=1) for index in range(40)]
    for handle in handles:
        client.write_bytes(handle, os.urandom(2 * MIB), 0)
    time.sleep(2)
    if not IS_CONTROL:
        path = f"{cluster.directory}/ds0/disk0"
        detach_disk(path)
        attach_disk(path + ".1", path)
    time.sleep(3)
    for handle in handles:
        client.write_bytes(handle, os.urandom(MIB), 2 * MIB)
    time.sleep(3)
    for name in SERVERS[1:]:
        assert wait_until(cluster.is_healthy, 30)
        cluster.require_cli("drain", "--wait", name)
        cluster.require_cli("undrain", name)
    outcomes = [get_outcome(client.close_file, handle) for handle in handles]
    errors = [outcome for outcome in outcomes if outcome != "ok"]
    return not errors, "40 closes that succeed", f"{len(errors)} that fail: {errors[:1]}"


run_check(check_promise)

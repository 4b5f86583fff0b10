#!/usr/bin/env python3
"""SP10, SP16: limits are hard; a sparse file may pass one only if the same commit creates the hole.

Trigger: a file of 4 MiB without holes is open for writing under a limit of 8 MiB. Another mount
extends it with ftruncate. The first then overwrites its first 4 MiB 20 times, with an fsync each.
Expected: usage of at most 8 MiB. Got: 24 to 36 MiB.
The control opens the writer after the extension.
"""
import json
import os

from core_support import IS_CONTROL, MIB, Cluster, get_outcome, run_check


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 3)
    path, other_path = (cluster.start_mount()[0] + "/limited/file" for _ in range(2))
    os.mkdir(os.path.dirname(path))
    cluster.require_cli("quota", "set", "--directory", "/limited", "--bytes", "8M")
    with open(path, "wb") as file:
        file.write(b"x" * 4 * MIB)
    if IS_CONTROL:
        os.truncate(other_path, 1024 * MIB)
    descriptor = os.open(path, os.O_WRONLY)
    if not IS_CONTROL:
        os.truncate(other_path, 1024 * MIB)
    for _ in range(20):
        if get_outcome(os.pwrite, descriptor, b"y" * 4 * MIB, 0) != "ok":
            break
        os.fsync(descriptor)
    os.close(descriptor)
    output = cluster.require_cli("quota", "show", "--directory", "/limited", "--json")
    used_mib = json.loads(output)["quotas"][0]["used_bytes"] // MIB
    return used_mib <= 8, "a usage of at most 8 MiB", f"{used_mib} MiB"


run_check(check_promise)

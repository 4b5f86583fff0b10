#!/usr/bin/env python3
"""SP10, SP11: a write that starts after a limit applies and would pass it fails with EDQUOT.

Trigger: an empty file is open for writing on a mount. It is renamed into a directory with a limit
of 1 MiB, and is written only afterwards. No fault.
Expected: EDQUOT after 1 MiB. Got: every write of the next half second succeeds and is committed.
The control waits 2 s before the first write. --set sets the limit on the open file's directory
instead of the rename; that holds.
"""
import json
import os
import sys
import time

from core_support import IS_CONTROL, MIB, Cluster, get_outcome, run_check


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 3)
    root, _ = cluster.start_mount()
    usages = []
    for index in range(3):
        name = f"limited{index}"
        os.mkdir(f"{root}/{name}")
        limit_command = "quota", "set", "--directory", f"/{name}", "--bytes", "1M"
        if "--set" in sys.argv:
            descriptor = os.open(f"{root}/{name}/file", os.O_WRONLY | os.O_CREAT)
            cluster.require_cli(*limit_command)
        else:
            cluster.require_cli(*limit_command)
            descriptor = os.open(f"{root}/file", os.O_WRONLY | os.O_CREAT)
            os.rename(f"{root}/file", f"{root}/{name}/file")
        time.sleep(2 if IS_CONTROL else 0)
        for _ in range(200):
            if get_outcome(os.write, descriptor, b"x" * MIB) != "ok":
                break
        os.close(descriptor)
        output = cluster.require_cli("quota", "show", "--directory", f"/{name}", "--json")
        usages.append(json.loads(output)["quotas"][0]["used_bytes"] // MIB)
    return max(usages) <= 1, "at most 1 MiB in each directory", f"{usages} MiB"


run_check(check_promise)

#!/usr/bin/env python3
"""A drain that fits finishes.

Trigger: four servers with eight disks of 64 MiB are 38% full. Four files with one stripe and 22 MiB
each are open. Expected: drain --wait succeeds. The control closes the files.
"""
import time

from capacity_support import SPACE_REPORT_SECONDS, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import IS_CONTROL, run_reproducer


def check_promise():
    cluster = start_disk_cluster([[64] * 8] * 4)
    writer = Library(cluster.config)
    cluster.check_cli("drain", "ds3", "--wait")
    for index in range(4):
        assert write_file(writer, f"/narrow/file{index}", 22) == (22, None)
    cluster.check_cli("undrain", "ds3")
    for index in range(4):
        assert write_file(writer, f"/filler{index}", 72) == (72, None)
    for index in range(0 if IS_CONTROL else 4):
        writer.open_file(f"/narrow/file{index}")
    time.sleep(SPACE_REPORT_SECONDS)
    print_free_space(cluster)
    result = cluster.run_cli("drain", "ds3", "--wait", timeout=60)
    return result.returncode == 0, "a finished drain", f"{result.returncode} {result.stderr[-250:]}"


run_reproducer(check_promise)

#!/usr/bin/env python3
"""SP4: a file that fits each empty disk can be written on a nearly empty cluster.

Trigger: three servers have eight disks of 64 MiB. Six files with one stripe and 36 MiB are written
and closed one after another. Expected: no ENOSPC. The control has the default striping.
"""
import time

from capacity_support import SPACE_REPORT_SECONDS, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import IS_CONTROL, run_reproducer


def check_promise():
    cluster = start_disk_cluster([[64] * 8] * 3)
    writer = Library(cluster.config)
    for index in range(6):
        print_free_space(cluster)
        path = f"/file{index}" if IS_CONTROL else f"/narrow/file{index}"
        block_count, error = write_file(writer, path, 36)
        if error:
            return False, "36 MiB", f"{block_count} MiB in {path}, {error}"
        time.sleep(SPACE_REPORT_SECONDS)
    return True, "six files", "six files"


run_reproducer(check_promise)

#!/usr/bin/env python3
"""SP4, CO31: the space that df shows as available can be written during a drain.

Trigger: four servers with one disk of 256 MiB are 62% full. One is drained at 1 MiB/s.
Expected: a new file takes 90% of what df shows. The control waits for the drain.
"""
import time

from capacity_support import (SPACE_REPORT_SECONDS, get_available_mib, print_free_space,
                              start_disk_cluster, write_file)
from harness import Library
from placement_support import IS_CONTROL, run_reproducer


def check_promise():
    cluster = start_disk_cluster([[256]] * 4)
    writer = Library(cluster.config)
    for index in range(10):
        assert write_file(writer, f"/filler{index}", 32) == (32, None)
    time.sleep(SPACE_REPORT_SECONDS)
    cluster.check_cli("drain", "ds3", *(["--wait"] if IS_CONTROL else ["--rate", "1MiB"]))
    time.sleep(SPACE_REPORT_SECONDS)
    print_free_space(cluster)
    available_mib = get_available_mib(cluster)
    block_count, error = write_file(writer, "/file", available_mib * 9 // 10)
    return error is None, f"90% of {available_mib} MiB", f"{block_count} MiB, {error}"


run_reproducer(check_promise)

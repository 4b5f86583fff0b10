#!/usr/bin/env python3
"""A drain that fits finishes.

Trigger: four servers with one disk of 256 MiB are 55% full. A program appends 100 bytes to each of
40 files twice per second. Expected: drain --wait succeeds within 60 s. The control does not append.
"""
import time

from capacity_support import SPACE_REPORT_SECONDS, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import IS_CONTROL, run_reproducer, start_call


def append_lines(library, handles):
    for line_index in range(1000):
        for handle in handles:
            library.write_bytes(handle, b"x" * 100, line_index * 100)
        time.sleep(0.5)


def check_promise():
    cluster = start_disk_cluster([[256]] * 4)
    writer = Library(cluster.config)
    cluster.check_cli("drain", "ds3", "--wait")
    handles = [writer.open_file(f"/log{index}") for index in range(40)]
    cluster.check_cli("undrain", "ds3")
    for index in range(3):
        assert write_file(writer, f"/filler{index}", 90) == (90, None)
    appending = start_call(append_lines, writer, [] if IS_CONTROL else handles)
    time.sleep(SPACE_REPORT_SECONDS)
    print_free_space(cluster)
    result = cluster.run_cli("drain", "ds3", "--wait", timeout=60)
    print_free_space(cluster)
    assert not appending.done(), appending.exception()
    return (result.returncode == 0, "a finished drain",
            f"status {result.returncode} after {result.seconds:.0f} s: {result.stderr[-250:]}")


run_reproducer(check_promise)

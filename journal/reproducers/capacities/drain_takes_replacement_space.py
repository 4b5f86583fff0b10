#!/usr/bin/env python3
"""SP5, CO31: a drain leaves the space for replacements free.

Trigger: four servers have four disks of 64 MiB. A file with three stripes has 60 MiB of
uncommitted writes. A server is drained, and another one is then killed.
Expected: close succeeds. The control does not drain.
"""
import signal
import time

from capacity_support import SPACE_REPORT_SECONDS, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import IS_CONTROL, catch_error, run_reproducer
from spare_support import write_blocks


def check_promise():
    cluster = start_disk_cluster([[64] * 4] * 4, operation_timeout="120s")
    writer, filler = Library(cluster.config), Library(cluster.config)
    cluster.check_cli("striping", "set", "/narrow", "--stripe-count", 3)
    cluster.check_cli("drain", "ds3", "--wait")
    handle = writer.open_file("/narrow/file")
    assert write_blocks(writer, handle, 60) == (60, None)
    cluster.check_cli("undrain", "ds3")
    for index in range(15):
        write_file(filler, f"/filler{index}", 16)
    time.sleep(SPACE_REPORT_SECONDS)
    print_free_space(cluster)
    if not IS_CONTROL:
        result = cluster.run_cli("drain", "ds3", "--wait", timeout=60)
        print("drain:", result.returncode, result.stdout[-200:], result.stderr[-200:])
    time.sleep(SPACE_REPORT_SECONDS)
    print_free_space(cluster)
    print(write_blocks(writer, handle, 3, 60))
    cluster.signal_nodes(["ds0"], signal.SIGKILL)
    error = catch_error(writer.close_file, handle)
    return error is None, "close ok", error or "ok"


run_reproducer(check_promise)

#!/usr/bin/env python3
"""SP4: the space that df shows as available can be written.

Trigger: six servers have four disks of 64 MiB, and all files have the default striping. One file
takes 36% of the cluster and others 30%. A program opens the first with O_RDWR and writes nothing.
Expected: another client writes 32 MiB to a new file. The control does not open the file.
"""
import time

from capacity_support import SPACE_REPORT_SECONDS, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import IS_CONTROL, run_reproducer


def check_promise():
    cluster = start_disk_cluster([[64] * 4] * 6, operation_timeout="120s")
    holder, writer = Library(cluster.config), Library(cluster.config)
    assert write_file(holder, "/large", 276) == (276, None)
    for index in range(5):
        assert write_file(holder, f"/filler{index}", 48) == (48, None)
    if not IS_CONTROL:
        holder.open_file("/large")
    time.sleep(SPACE_REPORT_SECONDS)
    print_free_space(cluster)
    start_time = time.monotonic()
    block_count, error = write_file(writer, "/other", 32)
    print(cluster.check_cli("layout", "/other")[:300])
    return (error is None, "32 MiB",
            f"{block_count} MiB after {time.monotonic() - start_time:.0f} s, {error}")


run_reproducer(check_promise)

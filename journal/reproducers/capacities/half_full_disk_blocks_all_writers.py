#!/usr/bin/env python3
"""SP4: the space that df shows as available can be written.

Trigger: three servers have eight disks of 64 MiB. Three files with one stripe have 36 MiB each,
which is 14% of the cluster. A program opens them with O_RDWR and writes nothing.
Expected: another client writes 64 MiB to a new file. The control does not open the files.
"""
import signal
import time

from capacity_support import (SPACE_REPORT_SECONDS, get_available_mib, print_free_space,
                              start_disk_cluster, write_file)
from harness import Library
from placement_support import IS_CONTROL, catch_error, run_reproducer
from spare_support import write_blocks


def check_promise():
    cluster = start_disk_cluster([[64] * 8] * 3)
    holder, writer = Library(cluster.config), Library(cluster.config)
    paths = [f"/narrow/file{index}" for index in range(3)]
    for path in paths:
        result = write_file(holder, path, 36)
        print(result)
    if not IS_CONTROL:
        for path in paths:
            holder.open_file(path)
    time.sleep(SPACE_REPORT_SECONDS)
    print_free_space(cluster)
    block_count, error = write_file(writer, "/other", 64)
    return error is None, "64 MiB", f"{block_count} MiB, {error}"


run_reproducer(check_promise)

#!/usr/bin/env python3
"""SP4: the space that df shows as available fits into a single file.

Trigger: four servers have disks of 32 and 200 MiB. Expected: a file reaches 90% of what df showed.
The control has one disk of 232 MiB.
"""
from capacity_support import get_available_mib, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import IS_CONTROL, run_reproducer


def check_promise():
    cluster = start_disk_cluster([[232] if IS_CONTROL else [32, 200]] * 4)
    available_mib = get_available_mib(cluster)
    block_count, error = write_file(Library(cluster.config), "/file", 10000)
    print_free_space(cluster)
    return block_count >= available_mib * 0.9, f"{available_mib} MiB", f"{block_count} MiB, {error}"


run_reproducer(check_promise)

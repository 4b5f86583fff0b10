#!/usr/bin/env python3
"""SP4: the space that df shows as available fits into a single file.

The argument is a JSON list of each server's disk sizes in MiB. The file must reach 90% of df.
"""
import signal
import time

from capacity_support import (SPACE_REPORT_SECONDS, get_available_mib, print_free_space,
                              start_disk_cluster, write_file)
from harness import Library
from placement_support import IS_CONTROL, catch_error, run_reproducer
from spare_support import write_blocks


def check_promise():
    import json, sys
    cluster = start_disk_cluster(json.loads(sys.argv[1]))
    available_mib = get_available_mib(cluster)
    block_count, error = write_file(Library(cluster.config), "/file", 10000)
    print_free_space(cluster)
    return block_count >= available_mib * 0.9, f"{available_mib} MiB", f"{block_count} MiB, {error}"


run_reproducer(check_promise)

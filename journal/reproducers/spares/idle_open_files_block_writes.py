#!/usr/bin/env python3
"""SP4: the space that df shows as available fits into a single file.

Trigger: files of 8 MiB with one stripe fill 69% of eight servers (52% with --racks, two racks).
A program opens them with O_RDWR and writes nothing. Another one writes 16 MiB to a new file.
Expected: success. Got: ENOSPC at once, while df shows about 90 MiB.
The control opens the files with O_RDONLY. With --wide they have the default striping.
"""
import os
import sys
import time

from harness import MIB, Library
from placement_support import IS_CONTROL, run_reproducer
from spare_support import get_used_mib, start_cluster, write_blocks


def check_promise():
    has_racks = "--racks" in sys.argv
    cluster = start_cluster([128] * 8, domains=["rack0", "rack1"] * 4 if has_racks else ())
    library = Library(cluster.config)
    directory = "" if "--wide" in sys.argv else "/narrow"
    paths = [f"{directory}/rank{index}" for index in range(33 if has_racks else 44)]
    for path in paths:
        handle = library.open_file(path)
        assert write_blocks(library, handle, 8) == (8, None)
        library.close_file(handle)
    mount_path = f"{cluster.root}/mount"
    cluster.mount_directory(mount_path)
    descriptors = [os.open(mount_path + path, os.O_RDONLY if IS_CONTROL else os.O_RDWR)
                   for path in paths]
    time.sleep(4)
    status = os.statvfs(mount_path)
    print(get_used_mib(cluster))
    block_count, error = write_blocks(library, library.open_file("/other"), 16)
    for descriptor in descriptors:
        os.close(descriptor)
    return (error is None, "16 MiB",
            f"{block_count} MiB, {error}; df shows {status.f_bavail * status.f_frsize // MIB} MiB")


run_reproducer(check_promise)

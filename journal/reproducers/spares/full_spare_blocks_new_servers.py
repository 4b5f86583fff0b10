#!/usr/bin/env python3
"""docs/protocol.md: a server without room is no spare with under 5% of the mirrors' free space.

Trigger: two empty servers of 2 GiB are added to three nearly full ones of 64 MiB. Then 64 files
with one stripe are open at once, and each gets 1 MiB.
Expected: success. Got: ENOSPC, naming an old server. The control closes each file before the next.
"""
from harness import Library
from placement_support import IS_CONTROL, check_result, run_reproducer
from spare_support import get_used_mib, restart_cluster, start_cluster, write_blocks


def check_promise():
    cluster = start_cluster([64] * 3)
    library = Library(cluster.config)
    for index in range(19):
        handle = library.open_file(f"/filler{index}")
        write_blocks(library, handle, 4)
        library.close_file(handle)
    for name in "ds3", "ds4":
        check_result(cluster.start_node(name))
    cluster.stop_cluster()
    for name in "ds3", "ds4":
        cluster.set_option(name, "capacity", "2GiB")
    restart_cluster(cluster)
    print(get_used_mib(cluster))
    library = Library(cluster.config)
    for index in range(64):
        handle = library.open_file(f"/narrow/rank{index}")
        _, error = write_blocks(library, handle, 1)
        if error:
            print(get_used_mib(cluster))
            return False, "64 files", f"{index} files, {error}"
        if IS_CONTROL:
            library.close_file(handle)
    return True, "64 files", "that"


run_reproducer(check_promise)

#!/usr/bin/env python3
"""CO31: the failure of one server or a rolling restart causes no application error.

Trigger: three servers have 1 GiB and one has 128 MiB. A file with one stripe has 200 MiB on two
large ones. The third large one, which stores nothing, is stopped. The writer continues.
Expected: success. Got: ENOSPC, naming the empty small server. The control stops no server.
"""
import signal
import time

from harness import Library
from placement_support import IS_CONTROL, run_reproducer
from spare_support import get_used_mib, list_mirrors, start_cluster, write_blocks


def check_promise():
    cluster = start_cluster([1024, 1024, 1024, 128])
    library = Library(cluster.config)
    for index in range(50):
        handle = library.open_file(f"/narrow/file{index}")
        mirrors = list_mirrors(cluster, f"/narrow/file{index}")
        if "ds3" not in mirrors:
            break
        library.close_file(handle)
    assert write_blocks(library, handle, 200) == (200, None)
    if not IS_CONTROL:
        cluster.signal_nodes({"ds0", "ds1", "ds2"} - set(mirrors), signal.SIGTERM)
    start_time = time.monotonic()
    block_count, error = write_blocks(library, handle, 100, 200)
    duration = time.monotonic() - start_time
    print(mirrors, get_used_mib(cluster))
    return error is None, "100 MiB", f"{block_count} MiB after {duration:.1f} s, {error}"


run_reproducer(check_promise)

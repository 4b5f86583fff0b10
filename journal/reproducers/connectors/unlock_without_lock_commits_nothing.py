"""Promises: CO1 and LB13, a successful unlock is a commit; leasefs.h, "Unlocking and closing commit
first".
Trigger: two users of one handle lock the same range. The first unlocks; the second writes and
unlocks. The client is then evicted.
The control omits the first unlock. --mount does the same with fcntl locks, and kills the mount.
Expected: the record is saved, or the unlock fails.
Got: the unlock returns 0 and the record is lost.
"""
import ctypes
import fcntl
import os
import sys

from client_support import IS_CONTROL, run_reproducer, start_cluster
from harness import Library, format_result

LOCK_EXCLUSIVE = 2


def write_under_lock(lock_range, unlock_range, write_record):
    lock_range()
    lock_range()
    if not IS_CONTROL:
        unlock_range()
    write_record()
    unlock_range()


def check_promise(stack, directory):
    cluster = start_cluster(stack, directory)
    if "--mount" in sys.argv:
        mount = cluster.mount_directory(f"{directory}/mount")
        descriptor = os.open(f"{directory}/mount/file", os.O_RDWR | os.O_CREAT)
        write_under_lock(
            lambda: fcntl.lockf(descriptor, fcntl.LOCK_EX),
            lambda: fcntl.lockf(descriptor, fcntl.LOCK_UN),
            lambda: os.write(descriptor, b"record"),
        )
        mount.kill()
    else:
        library, zero = Library(cluster.config), ctypes.c_uint64(0)
        handle = library.open_file("/file")
        write_under_lock(
            lambda: library.call_function("lock_range", handle, zero, zero, LOCK_EXCLUSIVE),
            lambda: library.call_function("unlock_range", handle, zero, zero),
            lambda: library.write_bytes(handle, b"record", 0),
        )
        result = cluster.run_cli("evict", library.library.leasefs_get_client_id(library.client))
        assert result.returncode == 0, format_result(result)
    reader = Library(cluster.config)
    data = reader.read_bytes(reader.open_file("/file", os.O_RDONLY), 100, 0)
    return data == b"record", b"record", data


run_reproducer(check_promise)

"""MT36, CO31: calls on a healthy cluster return.
Trigger: one machine, no fault. One process grows a mapped file with fallocate(), or with
ftruncate() for --truncate, while another one calls fstat() on it, or locks it for --lock.
In the control, the file is not mapped.
Expected: progress. Got: the mount serves no request until operation_timeout, also for other files.
"""
import fcntl
import mmap
import os
import sys
import time

from harness import has_exited, wait_until
from mount_support import IS_CONTROL, repeat_for, run_check, save_bytes

STALL_SECONDS = 4


def grow_file(path, counters):
    descriptor = os.open(path, os.O_RDWR)
    if not IS_CONTROL:
        mapping = mmap.mmap(descriptor, 1)
        assert mapping[:] == b"a"
    for iteration in repeat_for(60):
        if "--truncate" in sys.argv:
            os.ftruncate(descriptor, 64 * iteration)
        else:
            os.posix_fallocate(descriptor, 0, 64 * iteration)
        counters[0] = iteration


def query_file(path):
    descriptor = os.open(path, os.O_RDWR)
    for _ in repeat_for(60):
        if "--lock" in sys.argv:
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 1)
        else:
            os.fstat(descriptor)


def check_progress(testbed):
    mount = testbed.add_mount()
    save_bytes(f"{mount}/file", b"a")
    counters = memoryview(mmap.mmap(-1, 8)).cast("q")
    testbed.fork_function(grow_file, f"{mount}/file", counters)
    testbed.fork_function(query_file, f"{mount}/file")
    start_time = time.monotonic()
    for _ in repeat_for(25):
        time.sleep(0.2)
        process_id = testbed.fork_function(save_bytes, f"{mount}/other", b"a")
        if wait_until(lambda: has_exited(process_id), STALL_SECONDS, 0.01) is None:
            return False, "progress", (f"a write to another file blocked for {STALL_SECONDS} s, "
                                       f"after {counters[0]} resizes and "
                                       f"{time.monotonic() - start_time:.0f} s")
        assert testbed.wait_for_child(process_id) == 0
    return True, "progress", f"{counters[0]} resizes"


run_check(check_progress)

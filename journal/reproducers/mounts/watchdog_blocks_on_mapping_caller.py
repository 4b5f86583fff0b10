"""MT28: after a crash of the daemon, calls fail with ENOTCONN and do not hang.
Trigger: only the daemon is killed, while a writer's mmap() waits for the write-back of a store.
In the control, the writer calls msync() in place of mmap().
Expected: the writer's call ends. Got: it, the watchdog, and every reader of the writer's
/proc/PID/cmdline, such as ps, block until `umount -f`, which this script runs after 5 s.
"""
import contextlib
import ctypes
import mmap
import os
import time

from harness import has_exited, run_command, wait_until
from mount_support import IS_CONTROL, PAGE_SIZE, libc, repeat_for, run_check, save_bytes

STALL_SECONDS = 5


def store_repeatedly(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, PAGE_SIZE)
    with contextlib.suppress(OSError):
        while True:
            mapping[0] ^= 1
            if IS_CONTROL:
                mapping.flush()
            else:  # Python's own function would write the page back in fstat().
                libc.mmap(None, ctypes.c_size_t(PAGE_SIZE), mmap.PROT_READ, mmap.MAP_SHARED,
                          descriptor, ctypes.c_long(0))


def check_crash(testbed):
    expected = f"the writer's exit within {STALL_SECONDS} s"
    for iteration in repeat_for(40, 5):
        mount = testbed.add_mount()
        save_bytes(f"{mount}/file{iteration}", bytes(PAGE_SIZE))
        writer_id = testbed.fork_function(store_repeatedly, f"{mount}/file{iteration}")
        time.sleep(0.3)
        assert not has_exited(writer_id)
        testbed.daemons[mount].kill()
        try:
            if wait_until(lambda: has_exited(writer_id), STALL_SECONDS) is None:
                return False, expected, f"a blocked writer in iteration {iteration}"
        finally:
            run_command("umount", "--force", "--no-canonicalize", mount)
        testbed.wait_for_child(writer_id)
    return True, expected, f"that in each of {iteration} iterations"


run_check(check_crash)

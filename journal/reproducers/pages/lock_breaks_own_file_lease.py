"""MT36: a lock by the holder of a write lease (F_SETLEASE) does not break that lease.
Trigger: one process, no fault. It takes a write lease, reads the file through a mapping, and
takes a record lock. In the control, it reads with pread().
Expected: the lock, and exit status 0. Got: SIGIO kills the process.
"""
import fcntl
import mmap
import os

from mount_support import IS_CONTROL, run_check, save_bytes


def lock_file(path):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    if IS_CONTROL:
        os.pread(descriptor, 4, 0)
    else:
        mapping = mmap.mmap(descriptor, 4)
        assert mapping[:] == b"data"
    fcntl.lockf(descriptor, fcntl.LOCK_EX)


def check_lease(testbed):
    path = f"{testbed.add_mount()}/file"
    save_bytes(path, b"data")
    status = testbed.wait_for_child(testbed.fork_function(lock_file, path))
    assert status != 255, "a call has failed"
    return status == 0, "exit status 0", status


run_check(check_lease)

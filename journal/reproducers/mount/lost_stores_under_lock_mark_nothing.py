"""MT19, MT22: a running mount that loses writes marks the file, so they never read as zeros.
Trigger: a program locks a new checkpoint and fills it through a mapping, and its mount is paused
for longer than the lease. The control uses pwrite() in place of the mapping.
Expected: the rename fails with EIO. Got: no mark, and zeros replace the good checkpoint.
"""
import contextlib
import fcntl
import mmap
import os
import signal
import time

from mount_support import IS_CONTROL, read_file, run_check, save_bytes

FILE_SIZE = 1 << 16
LEASE_SECONDS = 3


def write_checkpoint(path, daemon):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, FILE_SIZE)
    if IS_CONTROL:
        os.pwrite(descriptor, b"n" * FILE_SIZE, 0)
    else:
        mapping[:] = b"n" * FILE_SIZE
    os.kill(daemon.pid, signal.SIGSTOP)
    time.sleep(2 * LEASE_SECONDS)
    os.kill(daemon.pid, signal.SIGCONT)
    time.sleep(1)
    mapping.close()
    with contextlib.suppress(OSError):  # As netCDF and gfortran do.
        os.close(descriptor)


def check_mark(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/checkpoint", b"o" * FILE_SIZE)
    writer_id = testbed.fork_function(write_checkpoint, f"{first}/new", testbed.daemons[first])
    assert testbed.wait_for_child(writer_id) == 0
    time.sleep(2)
    print("extended attributes:", os.listxattr(f"{second}/new"))
    with contextlib.suppress(OSError):
        os.rename(f"{second}/new", f"{second}/checkpoint")
    zero_count = read_file(f"{second}/checkpoint").count(0)
    return zero_count == 0, "the old or the new checkpoint", f"one with {zero_count} zeros"


run_check(check_mark, "--lease", f"{LEASE_SECONDS}s")

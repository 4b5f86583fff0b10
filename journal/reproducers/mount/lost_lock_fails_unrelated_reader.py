"""MT14, LB14: after a lease expires, descriptors that lost neither writes nor locks continue.
Trigger: one process holds a shared flock on an input file, as HDF5 does, and the mount is paused
for longer than the lease. In the control, the lock is on another file.
Expected: a second process, which never locked anything, still reads. Got: EIO on its descriptor,
also after the holder has exited.
"""
import fcntl
import os
import signal
import time

from mount_support import IS_CONTROL, run_check, save_bytes

LEASE_SECONDS = 3


def hold_lock(path, ready_descriptor):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)
    os.write(ready_descriptor, b"x")
    signal.pause()


def check_read(testbed):
    mount = testbed.add_mount()
    for name in ("input", "other"):
        save_bytes(f"{mount}/{name}", b"content")
    read_end, write_end = os.pipe()
    locked_name = "other" if IS_CONTROL else "input"
    holder_id = testbed.fork_function(hold_lock, f"{mount}/{locked_name}", write_end)
    os.read(read_end, 1)
    descriptor = os.open(f"{mount}/input", os.O_RDONLY)
    testbed.daemons[mount].send_signal(signal.SIGSTOP)
    time.sleep(2 * LEASE_SECONDS)
    testbed.daemons[mount].send_signal(signal.SIGCONT)
    time.sleep(2)
    testbed.kill_child(holder_id)
    time.sleep(1)
    try:
        content = os.pread(descriptor, 100, 0)
    except OSError as error:
        content = f"'{error.strerror}'"
    return content == b"content", b"content", content


run_check(check_read, "--lease", f"{LEASE_SECONDS}s")

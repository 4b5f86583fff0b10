"""MT7, CO23: an fcntl lock excludes other machines until its holder releases it.
Trigger: a close() fails with EIO because another machine has changed a mapped page. The program
opens and locks the file again, and then removes its old mapping. In the control, the other machine
changes a different page.
Expected: the second machine gets EAGAIN. Got: both machines hold the exclusive lock.
"""
import ctypes
import fcntl
import mmap
import os
import time

from mount_support import IS_CONTROL, PAGE_SIZE, libc, run_check, save_bytes


def map_page(descriptor):
    """Unlike mmap.mmap, this keeps no duplicate of `descriptor`, whose close would unlock."""
    libc.mmap.restype = ctypes.c_void_p
    return ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(PAGE_SIZE), mmap.PROT_READ |
                                     mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long()))


def try_lock(descriptor):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 100)
    except BlockingIOError:
        return False
    return True


def check_exclusion(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{first}/state", b"a" * 2 * PAGE_SIZE)
    descriptor = os.open(f"{first}/state", os.O_RDWR)
    assert try_lock(descriptor)
    address = map_page(descriptor)
    ctypes.memset(address, ord("b"), 100)
    save_bytes(f"{second}/state", b"other record", PAGE_SIZE if IS_CONTROL else 1000)
    try:
        os.close(descriptor)
    except OSError as error:
        print("close:", error.strerror)
    remote_descriptor = os.open(f"{second}/state", os.O_RDWR)
    print("the lock is free after the close:", try_lock(remote_descriptor))
    fcntl.lockf(remote_descriptor, fcntl.LOCK_UN)
    assert try_lock(os.open(f"{first}/state", os.O_RDWR))
    assert not try_lock(remote_descriptor)
    assert libc.munmap(address, ctypes.c_size_t(PAGE_SIZE)) == 0
    time.sleep(1)
    is_held_twice = try_lock(remote_descriptor)
    return not is_held_twice, "EAGAIN", "a second exclusive lock" if is_held_twice else "EAGAIN"


run_check(check_exclusion)

"""MT11, MT12, B1: a store that msync() has confirmed is saved.
Trigger: one machine, no fault. One process extends a file with pwrite(), or with fallocate() for
--fallocate, while another one reads the last page, which has a store. After both calls, the second
stores 0xff bytes into the new part of that page, syncs, stores zeros there, and syncs.
In the control, the extension precedes the read.
Expected: zeros. Got: the 0xff bytes, on both machines, and no error.
"""
import ctypes
import mmap
import os
import sys
import time

from mount_support import (IS_CONTROL, PAGE_SIZE, libc, read_file, repeat_for, run_check,
                           save_bytes)

OLD_SIZE = 100
FIELD_OFFSET, FIELD_SIZE = 200, 8


def extend_file(descriptor, delay):
    time.sleep(delay)
    if "--fallocate" in sys.argv:
        os.posix_fallocate(descriptor, 0, 2 * PAGE_SIZE)
    else:
        os.pwrite(descriptor, b"x", 2 * PAGE_SIZE)


def sync_page(address):
    assert libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(PAGE_SIZE), 4) == 0  # MS_SYNC.


def check_stores(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    libc.mmap.restype = ctypes.c_void_p
    for iteration in repeat_for(60, 300):
        name = f"file{iteration}"
        save_bytes(f"{first}/{name}", b"a" * OLD_SIZE)
        descriptor = os.open(f"{first}/{name}", os.O_RDWR)
        address = libc.mmap(None, ctypes.c_size_t(PAGE_SIZE), mmap.PROT_READ | mmap.PROT_WRITE,
                            mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        ctypes.memset(address, 1, 1)
        child_id = testbed.fork_function(extend_file, descriptor, 0.001)
        if IS_CONTROL:
            assert testbed.wait_for_child(child_id) == 0
        time.sleep(0.0001 * (iteration % 40))
        os.pread(descriptor, 1, 0)  # It writes the page back.
        if not IS_CONTROL:
            assert testbed.wait_for_child(child_id) == 0
        for value in (0xff, 0):
            ctypes.memset(address + FIELD_OFFSET, value, FIELD_SIZE)
            sync_page(address)
        assert libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(PAGE_SIZE)) == 0
        os.close(descriptor)
        fields = [read_file(f"{mount}/{name}")[FIELD_OFFSET:FIELD_OFFSET + FIELD_SIZE]
                  for mount in (first, second)]
        if fields != 2 * [bytes(FIELD_SIZE)]:
            return False, "zeros", f"{[field.hex() for field in fields]} in iteration {iteration}"
    return True, "zeros", f"them in each of {iteration} iterations"


run_check(check_stores)

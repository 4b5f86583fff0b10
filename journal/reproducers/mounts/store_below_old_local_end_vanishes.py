"""MT12: a store into a mapping never vanishes without an error (M8).
Trigger: machine A once wrote the file up to offset 4,096 and still has it open. Machine B rewrites
it with 100 bytes, A maps it, and B appends 100 bytes. A stores into those and calls msync().
In the control, the first 4,096 bytes come from B, and A gets the documented EIO.
Expected: the stored bytes or an error. Got: B's bytes, and no error.
"""
import ctypes
import mmap
import os

from mount_support import IS_CONTROL, PAGE_SIZE, libc, read_file, run_check, save_bytes

STORED_BYTES = b"stored"


def check_store(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    descriptor = os.open(f"{first}/file", os.O_RDWR | os.O_CREAT)
    if IS_CONTROL:
        save_bytes(f"{second}/file", b"a" * PAGE_SIZE)
    else:
        os.write(descriptor, b"a" * PAGE_SIZE)
        os.fsync(descriptor)
    with open(f"{second}/file", "wb") as file:
        file.write(b"b" * 100)
    assert os.fstat(descriptor).st_size == 100
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(PAGE_SIZE), mmap.PROT_READ | mmap.PROT_WRITE,
                        mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    save_bytes(f"{second}/file", b"c" * 100, 100)
    assert ctypes.string_at(address + 100, 100) == b"c" * 100
    ctypes.memmove(address + 150, STORED_BYTES, len(STORED_BYTES))
    expected = f"{STORED_BYTES} or an error"
    if libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(PAGE_SIZE), 4) != 0:  # MS_SYNC.
        return True, expected, os.strerror(ctypes.get_errno())
    assert libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(PAGE_SIZE)) == 0
    os.close(descriptor)
    content = read_file(f"{second}/file")[150:150 + len(STORED_BYTES)]
    return content == STORED_BYTES, expected, f"{content} and no error"


run_check(check_store)

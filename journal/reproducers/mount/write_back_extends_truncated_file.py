"""MT12, CO19: a store into a mapping never extends a truncated file.
Trigger: machine B truncates a file to 0 while machine A writes back earlier stores with msync().
The control truncates before the msync().
Expected: size 0 afterwards, in either order of the two calls. Got: A's stores have come back.
"""
import contextlib
import mmap
import os
import time

from mount_support import IS_CONTROL, read_file, repeat_for, run_check, save_bytes

FILE_SIZE = 4 << 20


def truncate_file(path, delay):
    time.sleep(delay)
    os.truncate(path, 0)


def check_size_after_truncate(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    for iteration in repeat_for(60, 100):
        name = f"file{iteration}"
        save_bytes(f"{first}/{name}", b"a" * FILE_SIZE)
        read_end, write_end = os.pipe()
        delay = 0.002 * (iteration % 20)
        child_id = testbed.fork_function(
            lambda: truncate_file(f"{second}/{name}", delay) if os.read(read_end, 1) else 1)
        descriptor = os.open(f"{first}/{name}", os.O_RDWR)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        mapping[:] = b"b" * FILE_SIZE
        os.write(write_end, b"x")
        if IS_CONTROL:
            assert testbed.wait_for_child(child_id) == 0
        with contextlib.suppress(OSError):
            mapping.flush()
        if not IS_CONTROL:
            assert testbed.wait_for_child(child_id) == 0
        mapping.close()
        for number in (descriptor, read_end, write_end):
            with contextlib.suppress(OSError):
                os.close(number)
        if size := os.stat(f"{second}/{name}").st_size:
            content = read_file(f"{second}/{name}")
            return False, "size 0", (f"size {size} with {content.count(b'b')} stored bytes and "
                                     f"{content.count(0)} zeros in iteration {iteration}")
        os.unlink(f"{second}/{name}")
    return True, "size 0", f"size 0 in each of {iteration} iterations"


run_check(check_size_after_truncate)

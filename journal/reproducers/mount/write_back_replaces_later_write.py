"""MT12, B1: an old store into a mapping never replaces a later commit.
Trigger: machine A has stored into a mapping. While it writes the pages back, machine B overwrites
some of those bytes and syncs. In the control, B does so before the write-back.
Expected: B's bytes, with or without EIO on A. Got: A's older bytes, and no error on either machine.
"""
import contextlib
import mmap
import os
import time

from mount_support import IS_CONTROL, repeat_for, run_check, save_bytes

FILE_SIZE = 1 << 20
RECORD = b"later record"


def save_record(path, delay, start_descriptor, ready_descriptor):
    descriptor = os.open(path, os.O_WRONLY)
    os.write(ready_descriptor, b"x")
    os.read(start_descriptor, 1)
    time.sleep(delay)
    assert os.pwrite(descriptor, RECORD, 0) == len(RECORD)
    os.fsync(descriptor)
    os.close(descriptor)


def check_record(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    start_pipe, ready_pipe = os.pipe(), os.pipe()
    for iteration in repeat_for(60, 100):
        name, errors = f"file{iteration}", []
        save_bytes(f"{first}/{name}", b"a" * FILE_SIZE)
        child_id = testbed.fork_function(save_record, f"{second}/{name}", 0.0005 * (iteration % 20),
                                         start_pipe[0], ready_pipe[1])
        os.read(ready_pipe[0], 1)
        descriptor = os.open(f"{first}/{name}", os.O_RDWR)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        mapping[:] = b"b" * FILE_SIZE
        os.write(start_pipe[1], b"x")
        if IS_CONTROL:
            assert testbed.wait_for_child(child_id) == 0
        for function in (mapping.flush, mapping.close, lambda: os.close(descriptor)):
            try:
                function()
            except OSError as error:
                errors.append(error.strerror)
        if not IS_CONTROL:
            assert testbed.wait_for_child(child_id) == 0
        with open(f"{second}/{name}", "rb", buffering=0) as file:
            content = file.read(len(RECORD))
        if content != RECORD:
            return False, RECORD, f"{content} with errors {errors} in iteration {iteration}"
        with contextlib.suppress(OSError):
            os.unlink(f"{second}/{name}")
    return True, RECORD, f"that in each of {iteration} iterations"


run_check(check_record)

"""MT3, MT36, CO10: stat() returns the current size.
Trigger: no fault. Machine B appends to a file. On a read-only mount, one process opens and closes
the file, and another one calls stat(). With --setxattr, the mount is writable and the call is
setxattr(). In the control, one more descriptor stays open. --wait waits for the blocked call.
Expected: each call succeeds at once. Got: one blocks for operation_timeout and gives ETIMEDOUT.
"""
import mmap
import os
import sys
import time

from harness import wait_until
from mount_support import IS_CONTROL, repeat_for, run_check, save_bytes

USES_SETXATTR = "--setxattr" in sys.argv
STALL_SECONDS = 15


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    while True:
        os.write(descriptor, b"record\n")


def read_repeatedly(path):
    while True:
        with open(path, "rb", buffering=0) as file:
            file.read(1)
        time.sleep(0.002)


def call_repeatedly(path, counter):
    while True:
        start_time = time.monotonic()
        try:
            os.setxattr(path, "user.tag", b"1") if USES_SETXATTR else os.stat(path)
        except OSError as error:
            print(f"{error.strerror} after {time.monotonic() - start_time:.0f} s", flush=True)
            return 1
        counter[0] += 1


def check_calls(testbed):
    first = testbed.add_mount(*([] if USES_SETXATTR else ["-o", "ro"]))
    second = testbed.add_mount()
    save_bytes(f"{second}/log", b"record\n")
    if IS_CONTROL:
        os.open(f"{first}/log", os.O_RDONLY)
    counter = memoryview(mmap.mmap(-1, 8)).cast("Q")
    testbed.fork_function(append_records, f"{second}/log")
    testbed.fork_function(read_repeatedly, f"{first}/log")
    caller_id = testbed.fork_function(call_repeatedly, f"{first}/log", counter)
    expected = f"each call within {STALL_SECONDS} s"
    for _ in repeat_for(30):
        call_count = counter[0]
        if wait_until(lambda: counter[0] > call_count, STALL_SECONDS) is None:
            if "--wait" in sys.argv:
                testbed.wait_for_child(caller_id)
            return False, expected, f"no result from call {call_count + 1}"
    return True, expected, f"that for {counter[0]} calls"


run_check(check_calls)

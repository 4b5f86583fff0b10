"""MT3, MT36: lseek(SEEK_END) and rename() do not deadlock.
Trigger: no fault. Machine B appends to a file in the root. On machine A, one process calls
lseek(SEEK_END) on it and another one renames it, while the kernel reclaims unused dentries.
A remount does that for this mount alone, as memory pressure or drop_caches do for all.
In the control, nothing is reclaimed. --wait waits for the blocked call.
Expected: each call succeeds at once. Got: the mount blocks for operation_timeout.
"""
import mmap
import os
import sys
import time

from harness import wait_until
from mount_support import IS_CONTROL, libc, repeat_for, run_check, save_bytes

STALL_SECONDS = 15
REMOUNT_FLAGS = 0x20 | 0x400 | 0x2 | 0x4  # MS_REMOUNT | MS_NOATIME | MS_NOSUID | MS_NODEV.


def append_records(descriptor):
    while True:
        os.write(descriptor, b"record\n")


def rename_repeatedly(mount):
    while True:
        os.rename(f"{mount}/log", f"{mount}/log.1")
        os.rename(f"{mount}/log.1", f"{mount}/log")


def seek_repeatedly(descriptor, counter):
    while True:
        start_time = time.monotonic()
        try:
            os.lseek(descriptor, 0, os.SEEK_END)
        except OSError as error:
            print(f"{error.strerror} after {time.monotonic() - start_time:.0f} s", flush=True)
            return 1
        counter[0] += 1


def check_calls(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/log", b"record\n")
    counter = memoryview(mmap.mmap(-1, 8)).cast("Q")
    testbed.fork_function(append_records,
                          os.open(f"{second}/log", os.O_WRONLY | os.O_APPEND | os.O_SYNC))
    caller_id = testbed.fork_function(seek_repeatedly, os.open(f"{first}/log", os.O_RDONLY),
                                      counter)
    testbed.fork_function(rename_repeatedly, first)
    expected = f"each call within {STALL_SECONDS} s"
    for iteration in repeat_for(20):
        if not IS_CONTROL:
            assert libc.mount(None, first.encode(), None, REMOUNT_FLAGS, None) == 0
        time.sleep(0.1)
        call_count = counter[0]
        if wait_until(lambda: counter[0] > call_count, STALL_SECONDS, 0.02) is None:
            if "--wait" in sys.argv:
                testbed.wait_for_child(caller_id)
            return False, expected, f"no result from lseek() in iteration {iteration}"
    return True, expected, f"that for {counter[0]} calls"


run_check(check_calls)

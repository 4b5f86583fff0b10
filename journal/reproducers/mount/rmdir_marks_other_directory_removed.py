"""MT3, CO24: a directory that exists lists its entries on every machine.
Trigger: machine A, whose metadata replies take 50 ms, tries rmdir("output") while machine B rotates
it: rename("output", "previous"), mkdir("output"). A process on A has the old directory open, as a
working directory would. The control rotates before the rmdir.
Expected: "previous" lists its file on A. Got: an empty listing, and ENOENT for the file.
"""
import contextlib
import os
import time

from harness import format_result, run_command
from mount_support import IS_CONTROL, repeat_for, run_check, save_bytes, start_thread


def rotate_directory(parent, delay):
    time.sleep(delay)
    os.rename(f"{parent}/output", f"{parent}/previous")
    os.mkdir(f"{parent}/output")


def check_listing(testbed):
    (first, proxy), second = testbed.add_proxied_mount(), testbed.add_mount()
    proxy.reply_delay = 0.05
    for iteration in repeat_for(90, 30):
        parent, remote_parent = f"{first}/run{iteration}", f"{second}/run{iteration}"
        os.makedirs(f"{remote_parent}/output")
        save_bytes(f"{remote_parent}/output/checkpoint", b"content")
        descriptor = os.open(f"{parent}/output", os.O_RDONLY)
        thread = start_thread(rotate_directory, remote_parent, 0.005 * iteration)
        if IS_CONTROL:
            thread.join()
        with contextlib.suppress(OSError):
            os.rmdir(f"{parent}/output")
        thread.join()
        if os.listdir(f"{parent}/previous") != ["checkpoint"]:
            time.sleep(12)
            assert os.listdir(f"{remote_parent}/previous") == ["checkpoint"]
            print("cat:", format_result(run_command("cat", f"{parent}/previous/checkpoint")))
            names = os.listdir(f"{parent}/previous")
            return False, "['checkpoint']", f"{names} 12 s later, in iteration {iteration}"
        os.close(descriptor)
    return True, "['checkpoint']", f"that in each of {iteration} iterations"


run_check(check_listing)

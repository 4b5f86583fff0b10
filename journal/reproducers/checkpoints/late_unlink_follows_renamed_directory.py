"""journal/bug-late-request-of-killed-caller.md: a late request is refused if an inode on its path
has changed.
Trigger: a job is killed in unlink("run/step/state") while its request is held back. The
next job keeps that checkpoint by renaming "run" to "saved", and reads it. In the control, the next
job renames the file itself.
Expected: "saved/step/state" stays. Got: it is removed when the request arrives.
"""
import os
import time

from checkpoint_support import OLD_CONTENT, add_partitionable_mount
from mount_support import IS_CONTROL, read_file, run_check, save_bytes


def is_in_request(process_id):
    with open(f"/proc/{process_id}/stack") as file:
        return "fuse_unlink" in file.read()


def check_file(testbed):
    first, proxy = add_partitionable_mount(testbed)
    second = testbed.add_mount()
    os.makedirs(f"{second}/run/step")
    save_bytes(f"{second}/run/step/state", OLD_CONTENT)
    proxy.request_delay = 0.3
    job = testbed.fork_function(os.unlink, f"{first}/run/step/state")
    while not is_in_request(job):
        time.sleep(0.005)
    proxy.holds_requests = True
    time.sleep(0.1)
    testbed.kill_child(job)
    path = f"{second}/saved" if IS_CONTROL else f"{second}/saved/step/state"
    os.rename(f"{second}/run/step/state" if IS_CONTROL else f"{second}/run", f"{second}/saved")
    assert read_file(path) == OLD_CONTENT
    proxy.holds_requests = False
    time.sleep(1.5)
    return os.path.exists(path), "the saved file", "it" if os.path.exists(path) else "ENOENT"


run_check(check_file)

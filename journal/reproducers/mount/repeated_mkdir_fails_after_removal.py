"""CO25, CO31: a repeated request gets the outcome of its first execution.
Trigger: the reply to a mkdir is lost with its connection, and another machine removes the directory
before the mount has reconnected, well within the lease. The control keeps the directory.
Expected: success. Got: EIO.
"""
import os

from harness import wait_until
from mount_support import IS_CONTROL, run_check, start_thread
from partition_support import add_droppable_mount


def create_directory(path, results):
    try:
        os.mkdir(path)
        results.append("success")
    except OSError as error:
        results.append(f"'{error.strerror}'")


def check_mkdir_result(testbed):
    (first, proxy), second, results = add_droppable_mount(testbed), testbed.add_mount(), []
    proxy.reply_delay = 0.3
    thread = start_thread(create_directory, f"{first}/directory", results)
    assert wait_until(lambda: os.path.exists(f"{second}/directory"), 20, 0.01) is not None
    proxy.is_dropping, proxy.reply_delay = True, 0
    if not IS_CONTROL:
        os.rmdir(f"{second}/directory")
    thread.join(1)
    assert not results, "the first reply was delivered"
    proxy.is_dropping = False
    thread.join()
    return results == ["success"], "success", results[0]


run_check(check_mkdir_result)

"""journal/bug-unreported-loss.md: a mount that lives and has lost nothing clears the loss itself.
Trigger: a partition beyond the lease loses the reply to an open for writing; in the control
it begins after the open. The program then writes a record, syncs and closes, all with success.
Expected: the rename replaces the old checkpoint. Got: EIO, until accept-loss.
"""
import os
import time

from checkpoint_support import (OLD_CONTENT, add_partitionable_mount, get_attributes, get_outcome,
                                wait_for_abort)
from harness import wait_until
from mount_support import IS_CONTROL, run_check, save_bytes, start_thread


def check_file(testbed):
    first, proxy = add_partitionable_mount(testbed)
    save_bytes(f"{first}/state", OLD_CONTENT)
    save_bytes(f"{first}/new", b"first record")
    wait_until(lambda: not get_attributes(testbed, "new")["open_transaction_count"], 10)
    descriptors = []
    proxy.reply_delay = 0.5
    thread = start_thread(
        lambda: descriptors.append(os.open(f"{first}/new", os.O_WRONLY | os.O_APPEND)))
    wait_until(lambda: get_attributes(testbed, "new")["open_transaction_count"], 10, 0.01)
    if IS_CONTROL:
        thread.join()
    proxy.holds_requests = proxy.holds_replies = proxy.closes_held_connections = True
    proxy.reply_delay = 0
    wait_for_abort(testbed, "new")
    proxy.holds_requests = proxy.holds_replies = False
    thread.join()
    os.listdir(first)
    os.write(descriptors[0], b"second record")
    os.fsync(descriptors[0])
    os.close(descriptors[0])
    time.sleep(4)
    is_suspect = get_attributes(testbed, "new").get("may_be_incomplete")
    outcome = get_outcome(os.rename, f"{first}/new", f"{first}/state")
    return outcome == "ok", "rename ok", f"{outcome}; may_be_incomplete {is_suspect}"


run_check(check_file, "--lease", "3s")

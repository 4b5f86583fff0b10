"""journal/bug-unreported-loss.md: only the files of running programs end with a terminated mount.
Trigger: a job writes files, syncs them and exits with 0. Its epilog then sends SIGTERM to the
mount; the control waits 3 s first. Metadata replies take 5 ms.
Expected: each file can replace an older one. Got: EIO, until accept-loss.
"""
import os
import signal
import time

from checkpoint_support import OLD_CONTENT, get_outcome, signal_mount
from mount_support import IS_CONTROL, run_check, save_bytes

FILE_COUNT = 200


def check_files(testbed):
    second = testbed.add_mount()
    counts = []
    for _ in range(3):
        first, proxy = testbed.add_proxied_mount()
        proxy.reply_delay = 0.005

        def run_job():
            files = [open(f"{first}/new{index}", "wb", buffering=0) for index in range(FILE_COUNT)]
            for file in files:
                file.write(b"complete")
            for file in files:
                os.fsync(file.fileno())
            os._exit(0)

        assert testbed.wait_for_child(testbed.fork_function(run_job)) == 0
        time.sleep(3 * IS_CONTROL)
        signal_mount(testbed, first, signal.SIGTERM)
        testbed.daemons[first].wait(30)
        save_bytes(f"{second}/state", OLD_CONTENT)
        counts.append(sum(get_outcome(os.rename, f"{second}/new{index}", f"{second}/state") != "ok"
                          for index in range(FILE_COUNT)))
    return not any(counts), "no refused rename", f"{counts} of {FILE_COUNT} refused"


run_check(check_files)

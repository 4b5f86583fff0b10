"""MT7, MT16, CO23: a record lock ends with its process.
Trigger: the holder exits while the metadata server is down for longer than operation_timeout. The
server then returns, and the mount keeps its lease. The control has a shorter outage.
operation_timeout is 3 s, or the default of 120 s with --default-timeout.
Expected: another machine gets the lock. Got: EAGAIN until the holder's mount is unmounted.
"""
import fcntl
import os
import signal
import sys
import time

from harness import wait_until
from mount_support import IS_CONTROL, run_check, save_bytes

TIMEOUT_SECONDS = 120 if "--default-timeout" in sys.argv else 3


def hold_lock(path, ready_descriptor):
    fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
    os.write(ready_descriptor, b"x")
    signal.pause()


def try_lock(descriptor):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def check_lock_release(testbed):
    signal.alarm(TIMEOUT_SECONDS + 120)
    cluster = testbed.cluster
    config = f"{cluster.directory}/holder.toml"
    with open(cluster.config) as source, open(config, "w") as target:
        target.write(f'{source.read()}\noperation_timeout = "{TIMEOUT_SECONDS}s"\n')
    first, second = testbed.add_mount(config=config), testbed.add_mount()
    save_bytes(f"{first}/state", b"content")
    read_end, write_end = os.pipe()
    holder_id = testbed.fork_function(hold_lock, f"{first}/state", write_end)
    os.read(read_end, 1)
    assert cluster.kill_node("mds0")
    testbed.kill_child(holder_id)
    time.sleep(0 if IS_CONTROL else TIMEOUT_SECONDS + 2)
    assert cluster.start_node("mds0").returncode == 0
    descriptor = os.open(f"{second}/state", os.O_RDWR)
    is_free = wait_until(lambda: try_lock(descriptor), 35) is not None
    actual = "a free lock" if is_free else "EAGAIN for 35 s after the outage, with no holder"
    return is_free, "a free lock", actual


run_check(check_lock_release)

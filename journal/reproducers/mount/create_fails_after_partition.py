"""CO25, MT14: an open with O_EXCL or O_TRUNC does not fail with EIO after it took effect.
Trigger: a partition begins after the metadata server has created the file, and outlasts the lease.
In the control it is shorter than the lease.
Expected: a descriptor. Got: EIO, the file exists, and the mount keeps it open for writing.
"""
import json
import os
import time

from harness import wait_until
from mount_support import IS_CONTROL, run_check, start_thread
from partition_support import add_droppable_mount

LEASE_SECONDS = 4


def create_file(path, results):
    try:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o755))
        results.append("a descriptor")
    except OSError as error:
        results.append(f"'{error.strerror}'")


def check_create_result(testbed):
    (first, proxy), second, results = add_droppable_mount(testbed), testbed.add_mount(), []
    proxy.reply_delay = 0.3
    thread = start_thread(create_file, f"{first}/file", results)
    assert wait_until(lambda: os.path.exists(f"{second}/file"), 20, 0.01) is not None
    proxy.is_dropping, proxy.reply_delay = True, 0
    time.sleep(1 if IS_CONTROL else 2 * LEASE_SECONDS)
    proxy.is_dropping = False
    thread.join()
    time.sleep(3 * LEASE_SECONDS)
    attributes = json.loads(testbed.cluster.run_cli("stat", "--json", "/file").stdout)
    expected = "a descriptor and then 0 open writers"
    actual = f"{results[0]} and then {attributes['open_transaction_count']} open writers"
    return actual == expected, expected, actual


run_check(check_create_result, "--lease", f"{LEASE_SECONDS}s")

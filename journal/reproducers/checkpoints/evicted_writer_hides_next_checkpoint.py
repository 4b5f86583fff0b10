"""journal/bug-lost-overwrite.md, B1: an evicted client's writes hide no later commit.
Trigger: a mount is cut off from the metadata server and evicted. The next job saves the file with
O_TRUNC; in the control it overwrites the file in place. The old program writes once more, and the
partition ends.
Expected: the saved bytes are readable. Got: EIO.
"""
import json
import os
import time

from checkpoint_support import add_partitionable_mount, get_outcome
from mount_support import IS_CONTROL, read_file, run_check

CONTENT = b"saved by the next job"


def check_file(testbed):
    first, proxy = add_partitionable_mount(testbed)
    clients = json.loads(testbed.cluster.run_cli("status", "--clients", "--json").stdout)["clients"]
    client_id = min(client["client_id"] for client in clients)
    second = testbed.add_mount()
    descriptor = os.open(f"{first}/state", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"old")
    os.fsync(descriptor)
    proxy.holds_requests = proxy.holds_replies = True
    result = testbed.cluster.run_cli("evict", client_id)
    assert result.returncode == 0, result.stderr
    with open(f"{second}/state", "r+b" if IS_CONTROL else "wb") as file:
        file.write(CONTENT)
    assert read_file(f"{second}/state") == CONTENT
    os.pwrite(descriptor, b"LATE", 0)
    proxy.holds_requests = proxy.holds_replies = False
    assert get_outcome(os.close, descriptor) != "ok"
    time.sleep(1)
    try:
        content = read_file(f"{second}/state")
    except OSError as error:
        content = error.strerror
    return content == CONTENT, CONTENT, content


run_check(check_file)

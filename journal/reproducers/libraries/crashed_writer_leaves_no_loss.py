"""crashed_writer_leaves_no_loss.py truncate|append|expiry mapping|pwrite SIGNAL [--control]

Two machines write one file, and the mount of the first ends while its program has the file open.
The file must then replace no other. Before that, the first machine has lost its write segment, to
the second one's `O_TRUNC` or append, or with its lease. The control leaves that out.
"""
import mmap
import os
import signal
import sys
import time

from fault_schedule import pause_process
from library_support import IS_CONTROL, start_cluster

PART_SIZE = 1 << 20
trigger, access, signal_name = sys.argv[1:4]
trigger = None if IS_CONTROL else trigger

with start_cluster() as cluster:
    first_mount, second_root = cluster.mount(), cluster.mount().path
    (second_root / "state").write_bytes(b"O" * 2 * PART_SIZE)
    descriptor = os.open(first_mount.path / "state.tmp", os.O_RDWR | os.O_CREAT)
    with open(second_root / "state.tmp", "wb" if trigger == "truncate" else "r+b") as file:
        file.truncate(PART_SIZE)
    os.fstat(descriptor)
    if access == "mapping":
        mapping = mmap.mmap(descriptor, PART_SIZE)
        mapping[:] = b"N" * PART_SIZE
    else:
        os.pwrite(descriptor, b"N" * (PART_SIZE // 2), 0)
    with open(second_root / "state.tmp", "ab" if trigger == "append" else "r+b") as file:
        os.pwrite(file.fileno(), b"N" * PART_SIZE, PART_SIZE)
    if trigger == "expiry":
        time.sleep(2)
        pause_process(first_mount.process.pid, 12)
    time.sleep(3)
    first_mount.process.send_signal(signal.Signals[signal_name])
    first_mount.process.wait()
    time.sleep(12)
    try:
        os.rename(second_root / "state.tmp", second_root / "state")
    except OSError as error:
        print(f"rename: {error.strerror}")
    zero_count = (second_root / "state").read_bytes().count(0)
    attributes = cluster.run_json_command("stat", "/state")
    print(f"{zero_count=}", {name: attributes.get(name) for name in [
        "may_be_incomplete", "lost_transaction_count"]})
    sys.exit(zero_count > 0)

"""OP17, OP21: a backup is consistent and current, and a damaged member rejoins by being started.
Trigger: one bit flips in the value of `leasefs/head` in the database of the stopped member etcd0.
It starts again as a follower, and passes the health check. In the control no bit flips.
Expected: a later backup has the file that was saved before it, or the command fails.
Got: etcd0 applies no further journal entry, and each backup succeeds with the state of the flip.
The restore then deletes the file's data."""
import os
import re
import time

from harness import MIB, log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success

HEAD_PATTERN = re.compile(rb"leasefs/head.{6,16}?\x2a\x14(\d{20})", re.S)


def flip_head_bit(path):
    """Clears the lowest set bit of the last nonzero digit in the newest value of the key."""
    with open(path, "r+b") as database:
        matches = list(HEAD_PATTERN.finditer(database.read()))
        newest = max(match[1] for match in matches)
        index = len(newest.rstrip(b"0")) - 1
        digit = newest[index] & 0xF
        for match in matches:
            if match[1] == newest:  # Free pages may hold copies.
                os.pwrite(database.fileno(), bytes([0x30 | digit & (digit - 1)]),
                          match.start(1) + index)


def get_journal_index(cluster):
    return cluster.get_json("metadata", "backup", f"{cluster.directory}/scratch.backup",
                            "--config", cluster.get_config_path("mds0"))["index"]


def check_backup(cluster):
    cluster.set_operation_timeout("10s")
    cluster.put_file("/old", os.urandom(MIB))
    # Between 21 and 39, no flip gives 0 or exceeds the journal, which would make the backup fail.
    assert wait_until(lambda: get_journal_index(cluster) > 22, 20) is not None
    cluster.stop_nodes("etcd0")
    time.sleep(3)
    if not IS_CONTROL:
        flip_head_bit(f"{cluster.directory}/etcd0/data/member/snap/db")
    cluster.start_nodes("etcd0")
    assert wait_until(lambda: cluster.run_etcdctl(["etcd0"], "endpoint", "health").returncode == 0,
                      30) is not None
    time.sleep(3)
    content = cluster.put_file("/new", os.urandom(MIB))
    require_success(cluster.run_cli("fsck"))
    backup_path = f"{cluster.directory}/metadata.backup"
    for _ in range(3):
        time.sleep(2)
        result = cluster.run_metadata_command("backup", backup_path)
        log_line(result.returncode, result.stdout.strip(), result.stderr.strip())
        if result.returncode != 0:
            return True, "a current backup or an error", "an error"
    cluster.restore_backup(backup_path)
    cluster.start_nodes("mds0", "ds0", "ds1")
    assert cluster.wait_for_fsck()
    difference = cluster.compare_file("/new", content)
    return difference is None, "the file that was saved before the backup", difference or "it"


run_reproducer(check_backup, "--data-servers", 2, "--metadata-servers", 1)

"""A second restore silently drops the last commit, where a first restore reports EIO.

The file has been restored once, and one of its stripes has been written since. A later commit to
another stripe is followed by a crash of all servers and a restore. --control omits the first
restore.
"""
import os
import time

from harness import MIB
from operator_support import IS_CONTROL, run_reproducer
from restores_support import kill_servers, restore_cluster, start_writer


def check_last_commit(cluster):
    cluster.set_operation_timeout("8s")
    content = cluster.put_file("/file", os.urandom(4 * MIB), "--stripe-count", 4)
    time.sleep(2)
    if not IS_CONTROL:
        assert restore_cluster(cluster, cluster.take_backup())
    content = cluster.write_range("/file", 0, os.urandom(MIB)) + content[MIB:]
    time.sleep(2)
    backup_path = cluster.take_backup()
    content = content[:MIB] + os.urandom(MIB) + content[2 * MIB:]
    writer = start_writer(cluster, "/file", MIB, content[MIB:2 * MIB], is_closed=True)
    kill_servers(cluster)
    writer.kill()
    has_passed = restore_cluster(cluster, backup_path)
    difference = cluster.compare_file("/file", content)
    return (difference is None or difference.startswith("error"), "the saved bytes or an error",
            f"{difference or 'the saved bytes'}; fsck {'passes' if has_passed else 'fails'}")


run_reproducer(check_last_commit, "--data-servers", 3, "--metadata-servers", 1)

"""A restore makes a file shorter than both its backup and its last saved state.

The file is rewritten with O_TRUNC, ftruncate to its old size, and a write that leaves a final hole.
--control runs on LEASEFS_PREVIOUS_BUILD.
"""
import os
import time

import restore_support
from harness import MIB, run_command
from operator_support import IS_CONTROL, OperatorCluster
from restore_support import require_success, run_reproducer
from restores_support import restore_cluster


def check_size(cluster):
    cluster.put_file("/file", os.urandom(4 * MIB))
    backup_path = cluster.take_backup()
    mount_path = f"{cluster.directory}/mount"
    mount = cluster.mount_directory(mount_path)
    content = os.urandom(MIB) + bytes(3 * MIB)
    with open(f"{mount_path}/file", "wb") as file:
        file.truncate(len(content))
        file.write(content[:MIB])
    require_success(run_command("fusermount3", "-u", mount_path))
    mount.wait(30)
    assert cluster.compare_file("/file", content) is None
    time.sleep(3)
    has_passed = restore_cluster(cluster, backup_path)
    difference = cluster.compare_file("/file", content)
    return (difference is None, "the saved bytes",
            f"{difference or 'them'}; fsck {'passes' if has_passed else 'fails'}")


restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_size, "--data-servers", 3, "--metadata-servers", 1,
               previous_release=IS_CONTROL)

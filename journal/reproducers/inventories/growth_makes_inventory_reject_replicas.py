"""CO1, B1: an inventory sets all current replicas aside if a file grew after a restore.

Trigger: a restore, then `truncate -s` to a larger size (--fallocate: posix_fallocate), then a
second restore from a current backup. Expected: the saved bytes. --control omits the growth.
With --disk the second trigger is only that ds0 gets back a disk that was out during the restore.
--previous runs on LEASEFS_PREVIOUS_BUILD.
"""
import os
import sys
import time

import restore_support
from harness import MIB, log_line, run_command
from operator_support import IS_CONTROL, OperatorCluster
from restore_support import require_success, run_reproducer
from restores_support import list_diverged_files, restore_cluster

USES_DISK = "--disk" in sys.argv


def set_disks(cluster, disks):
    cluster.stop_nodes("ds0")
    cluster.write_option("ds0", "data_dir", [f"{cluster.directory}/ds0/{name}" for name in disks])
    cluster.start_nodes("ds0")
    assert cluster.wait_until_redundant()


def check_growth(cluster):
    if USES_DISK:
        set_disks(cluster, ["data", "second"])
        set_disks(cluster, ["data"])
    content = cluster.put_file("/file", os.urandom(4 * MIB))
    time.sleep(2)
    assert restore_cluster(cluster, cluster.take_backup())
    mount_path = f"{cluster.directory}/mount"
    mount = cluster.mount_directory(mount_path)
    with open(f"{mount_path}/file", "r+b") as file:
        if not IS_CONTROL:
            content += bytes(4 * MIB)
            if "--fallocate" in sys.argv:
                os.posix_fallocate(file.fileno(), 0, len(content))
            else:
                file.truncate(len(content))
    require_success(run_command("fusermount3", "-u", mount_path))
    mount.wait(30)
    assert cluster.compare_file("/file", content) is None
    time.sleep(3)
    if USES_DISK:
        set_disks(cluster, ["data", "second"])
        has_passed = cluster.wait_for_fsck(5)
    else:
        has_passed = restore_cluster(cluster, cluster.take_backup("second.backup"))
    difference = cluster.compare_file("/file", content, timeout=15)
    if difference:
        log_line("get:", difference)
        cluster.run_cli("accept-loss", "/file")
        log_line("after accept-loss:", cluster.compare_file("/file", content, timeout=10))
    return (difference is None, "the saved bytes",
            f"{difference or 'them'}; fsck {'passes' if has_passed else 'fails'}; "
            f"{len(list_diverged_files(cluster))} replicas set aside")


restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_growth, "--data-servers", 3, "--metadata-servers", 1,
               previous_release="--previous" in sys.argv)

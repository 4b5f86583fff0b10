"""SP4, SP6: after a restore, opening a sparse file gives ENOSPC on a nearly empty cluster.

Trigger: a sparse file of 16 TiB with 8 MiB of data is written once after the backup. After the
restore it is opened for writing. Expected: writes succeed. --control omits the write after the
backup. --previous runs on LEASEFS_PREVIOUS_BUILD.
"""
import os
import sys
import time

import restore_support
from harness import MIB, log_line, run_command
from operator_support import IS_CONTROL, OperatorCluster
from restore_support import require_success, run_reproducer
from restores_support import restore_cluster


def try_write(descriptor, byte_count):
    try:
        os.pwrite(descriptor, os.urandom(byte_count), 0)
        os.fsync(descriptor)
    except OSError as error:
        return error.strerror
    return "ok"


def check_space(cluster):
    mount_path = f"{cluster.directory}/mount"
    mount = cluster.mount_directory(mount_path)
    with open(f"{mount_path}/image", "wb") as file:
        file.write(os.urandom(8 * MIB))
        file.truncate(16 << 40)
    require_success(run_command("fusermount3", "-u", mount_path))
    mount.wait(30)
    time.sleep(2)
    backup_path = cluster.take_backup()
    if not IS_CONTROL:
        cluster.write_range("/image", 0, os.urandom(4096))
    time.sleep(3)
    assert restore_cluster(cluster, backup_path)
    time.sleep(8)
    cluster.mount_directory(mount_path)
    log_line("available MiB:", os.statvfs(mount_path).f_bavail
             * os.statvfs(mount_path).f_frsize // MIB)
    with open(f"{mount_path}/image", "r+b") as image, open(f"{mount_path}/other", "wb") as other:
        outcomes = [try_write(image.fileno(), 4096)]
        time.sleep(3)
        outcomes += [try_write(other.fileno(), 8 * MIB), try_write(image.fileno(), 4096)]
    return outcomes == ["ok"] * 3, "three writes that succeed", outcomes


restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_space, "--data-servers", 4, "--metadata-servers", 1,
               previous_release="--previous" in sys.argv)

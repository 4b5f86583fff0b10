"""After a restore, the next inventory sets aside both current mirrors of a saved stripe.

A file has an uncommitted write at the first restore, and one of its stripes is written afterwards.
The trigger is a second restore, from a current backup. With --disk it is only that a data server
gets back a disk that was out during the first restore. --control omits the uncommitted write.
"""
import os
import sys
import time

from harness import MIB, log_line
from operator_support import IS_CONTROL, run_reproducer
from restores_support import (accept_loss, kill_servers, list_diverged_files, restore_cluster,
                              start_writer)

USES_DISK = "--disk" in sys.argv


def set_disks(cluster, name, disks):
    cluster.stop_nodes(name)
    cluster.write_option(name, "data_dir", [f"{cluster.directory}/{name}/{d}" for d in disks])
    cluster.start_nodes(name)
    assert cluster.wait_until_redundant()


def check_second_inventory(cluster):
    cluster.set_operation_timeout("8s")
    if USES_DISK:
        set_disks(cluster, "ds0", ["data", "second"])
        set_disks(cluster, "ds0", ["data"])
    content = cluster.put_file("/file", os.urandom(4 * MIB), "--stripe-count", 4)
    time.sleep(2)
    backup_path = cluster.take_backup()
    writer = start_writer(cluster, "/file", 0, os.urandom(MIB), is_closed=IS_CONTROL)
    time.sleep(2)
    kill_servers(cluster)
    writer.kill()
    restore_cluster(cluster, backup_path)
    content = cluster.write_range("/file", 0, os.urandom(MIB)) + content[MIB:]
    time.sleep(3)
    assert cluster.compare_file("/file", content) is None
    assert cluster.run_cli("fsck").returncode == 0

    if USES_DISK:
        set_disks(cluster, "ds0", ["data", "second"])
    else:
        restore_cluster(cluster, cluster.take_backup())
    difference = cluster.compare_file("/file", content)
    if difference:
        log_line(difference)
        accept_loss(cluster, "/file")
        difference += f"; after accept-loss: {cluster.compare_file('/file', content) or 'intact'}"
    return (difference is None, "the saved bytes",
            f"{difference or 'them'}; set aside: {list_diverged_files(cluster)}")


run_reproducer(check_second_inventory, "--data-servers", 3, "--metadata-servers", 1)

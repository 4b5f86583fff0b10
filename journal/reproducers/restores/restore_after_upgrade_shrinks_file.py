"""A restore cuts off a file that had grown before an earlier restore by 8280f62.

--control makes both restores with the current build.
"""
import os
import signal
import time

import restore_support
from harness import BINARY, MIB
from operator_support import IS_CONTROL, OperatorCluster
from restore_support import require_success, run_reproducer
from restores_support import restore_cluster


def check_size(cluster):
    cluster.put_file("/file", os.urandom(MIB), "--stripe-count", 4)
    backup_path = cluster.take_backup()
    content = cluster.write_range("/file", 0, os.urandom(4 * MIB))
    time.sleep(2)
    assert restore_cluster(cluster, backup_path)
    assert cluster.compare_file("/file", content) is None
    cluster.binary = BINARY
    for name in sum((cluster.list_nodes(role) for role in ("etcd", "mds", "ds")), []):
        cluster.kill_node(name, signal.SIGTERM)
        require_success(cluster.start_node(name))
        assert cluster.wait_until_redundant()
    backup_path = cluster.take_backup()
    content = cluster.write_range("/file", 0, b"header") + content[6:]
    time.sleep(2)
    has_passed = restore_cluster(cluster, backup_path)
    difference = cluster.compare_file("/file", content)
    return (difference is None, "the saved bytes",
            f"{difference or 'them'}; fsck {'passes' if has_passed else 'fails'}")


restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_size, "--data-servers", 3, "--metadata-servers", 1,
               previous_release=not IS_CONTROL)

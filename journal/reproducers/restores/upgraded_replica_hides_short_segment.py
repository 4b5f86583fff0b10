"""A short segment of a replica that 8280f62 has written is not found at the start.

After the upgrade, a segment is cut on a stopped server. The operator waits until no stripe is
degraded, and replaces the disk of the mirror. --control writes the file with the current build.
"""
import glob
import os
import shutil
import signal
import time

import restore_support
from harness import BINARY, MIB, log_line
from operator_support import IS_CONTROL, OperatorCluster
from restore_support import require_success, run_reproducer


def check_segment(cluster):
    cluster.set_operation_timeout("10s")
    content = cluster.put_file("/file", os.urandom(96 * MIB), "--stripe-count", 1)
    time.sleep(8)
    cluster.binary = BINARY
    for name in sum((cluster.list_nodes(role) for role in ("etcd", "mds", "ds")), []):
        cluster.kill_node(name, signal.SIGTERM)
        require_success(cluster.start_node(name))
        assert cluster.wait_until_redundant()
    time.sleep(8)
    cluster.stop_nodes("ds0")
    paths = sorted(glob.glob(f"{cluster.directory}/ds0/data/[0-9]*.seg"),
                   key=lambda path: int(path[:-4].rsplit("-", 1)[1]))
    log_line([os.path.getsize(path) for path in paths])
    assert len(paths) > 1
    os.truncate(paths[0], os.path.getsize(paths[0]) // 8192 * 4096)
    cluster.start_nodes("ds0")
    time.sleep(3)
    assert cluster.wait_until_redundant()
    cluster.stop_nodes("ds1")
    shutil.rmtree(f"{cluster.directory}/ds1/data")
    cluster.start_nodes("ds1")
    cluster.wait_until_redundant(10)
    difference = cluster.compare_file("/file", content)
    return difference is None, "the saved bytes", difference or "them"


restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_segment, "--data-servers", 2, "--metadata-servers", 1,
               previous_release=not IS_CONTROL)

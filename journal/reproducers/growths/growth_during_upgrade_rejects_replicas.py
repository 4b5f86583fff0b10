"""CO1, B1: a restore sets all current replicas aside if the file grew during a rolling upgrade.

Trigger: a cluster of LEASEFS_PREVIOUS_BUILD has been restored once. During its rolling upgrade,
after the metadata servers and before the data servers, each file is extended by one ftruncate. A
restore from a current backup follows. Expected: the saved bytes. The files differ in their number
of log entries, because the 64th makes a replica write a manifest.
--control extends the files after the upgrade of the data servers.
"""
import ctypes
import os
import signal
import time

import restore_support
from harness import BINARY, MIB, Library, log_line
from operator_support import IS_CONTROL, OperatorCluster
from restore_support import require_success, run_reproducer
from restores_support import list_diverged_files, restore_cluster

WRITE_COUNTS = range(56, 66)


def upgrade_nodes(cluster, role):
    for name in cluster.list_nodes(role):
        cluster.kill_node(name, signal.SIGTERM)
        require_success(cluster.start_node(name))
        assert cluster.wait_until_redundant()


def create_files(cluster, content):
    library = Library(cluster.config)
    for write_count in WRITE_COUNTS:
        handle = library.open_file(f"/file{write_count}")
        for _ in range(write_count):
            library.write_bytes(handle, content, 0)
            library.sync_file(handle)
        library.close_file(handle)
    library.library.leasefs_disconnect(library.client)


def extend_files(cluster):
    library = Library(cluster.config)
    for write_count in WRITE_COUNTS:
        handle = library.open_file(f"/file{write_count}")
        library.call_function("ftruncate", handle, ctypes.c_uint64(MIB))
        library.close_file(handle)
    library.library.leasefs_disconnect(library.client)
    time.sleep(8)


def list_unreadable_files(cluster, content):
    paths = [f"/file{write_count}" for write_count in WRITE_COUNTS]
    return [path for path in paths if cluster.compare_file(path, content, timeout=15)]


def check_growth(cluster):
    content = os.urandom(100)
    create_files(cluster, content)
    content = content.ljust(MIB, b"\0")
    time.sleep(2)
    assert restore_cluster(cluster, cluster.take_backup())
    cluster.binary = BINARY
    upgrade_nodes(cluster, "etcd")
    upgrade_nodes(cluster, "mds")
    if not IS_CONTROL:
        extend_files(cluster)
    upgrade_nodes(cluster, "ds")
    if IS_CONTROL:
        extend_files(cluster)
    assert not list_unreadable_files(cluster, content)
    has_passed = restore_cluster(cluster, cluster.take_backup("second.backup"))
    paths = list_unreadable_files(cluster, content)
    for path in paths:
        cluster.run_cli("accept-loss", path)
        log_line("after accept-loss:", cluster.compare_file(path, content, timeout=10))
    return (not paths, "the saved bytes",
            f"unreadable files {paths}; fsck {'passes' if has_passed else 'fails'}; "
            f"{len(list_diverged_files(cluster))} replicas set aside")


restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_growth, "--data-servers", 3, "--metadata-servers", 1, previous_release=True)

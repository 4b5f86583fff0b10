"""A restore sets aside all replicas of a file, if 8280f62 has restored that cluster before.
The file is open while 8280f62 saves its last snapshot, and is written and closed afterwards.
The backup is taken after the upgrade, and nothing changes later.
--control opens the file after that snapshot. Needs LEASEFS_PREVIOUS_BUILD."""
import glob
import os
import time

from harness import BINARY, MIB, Library, format_result, log_line, wait_until
from restore_support import IS_CONTROL, require_success, run_reproducer


def restore_new_backup(cluster):
    time.sleep(2)
    cluster.restore_backup(cluster.take_backup())
    cluster.start_nodes(*cluster.list_nodes("ds"), *cluster.list_nodes("mds"))
    return cluster.wait_for_fsck(15)


def read_snapshot_manifest(cluster):
    return require_success(cluster.run_etcdctl(
        ["etcd0"], "get", "--hex", "leasefs/manifest")).stdout


def check_restore(cluster):
    content = cluster.put_file("/file", os.urandom(2 * MIB))
    assert restore_new_backup(cluster)
    library = Library(cluster.config)
    handle = None if IS_CONTROL else library.open_file("/file")
    manifest = read_snapshot_manifest(cluster)
    assert wait_until(lambda: require_success(cluster.run_cli("mkdir", f"/{time.time_ns()}"))
                      and read_snapshot_manifest(cluster) != manifest, 40, 0) is not None
    handle = handle or library.open_file("/file")
    library.write_bytes(handle, b"record", len(content))
    library.close_file(handle)
    library.library.leasefs_disconnect(library.client)
    cluster.binary = BINARY
    for name in cluster.list_nodes("etcd") + ["mds0"] + cluster.list_nodes("ds"):
        cluster.stop_nodes(name)
        require_success(cluster.start_node(name))
        assert wait_until(cluster.is_healthy, 30) is not None
    assert cluster.wait_for_fsck() and cluster.compare_file("/file", content + b"record") is None
    restore_new_backup(cluster)
    log_line("accept-loss:", format_result(cluster.run_cli("accept-loss", "/file")))
    difference = cluster.compare_file("/file", content + b"record")
    diverged_count = len(glob.glob(f"{cluster.directory}/ds*/data/diverged-*.log"))
    return (difference is None, "the saved bytes",
            f"{difference or 'them'}; {diverged_count} replicas set aside")


run_reproducer(check_restore, "--data-servers", 3, "--metadata-servers", 1,
               "--snapshot-entries", 200, previous_release=True)

"""A restore that follows a rolling upgrade."""

import time
from collections.abc import Callable

from cluster.restores import restore_backup, stop_data_servers, take_backup, wait_until_fsck_passes
from cluster.workloads import MIB
from support.build import BINARY
from support.cluster import Cluster
from support.releases import get_release_binary


def restore_current_backup(cluster: Cluster, name: str) -> None:
    backup_path = take_backup(cluster, name)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    cluster.start_nodes(cluster.list_nodes("ds"))
    cluster.wait_for_status(
        lambda status: all(server["state"] == "up" for server in status["data_servers"]),
        "the data servers are up", timeout=20)


def test_restore_keeps_replicas_that_grew_during_an_upgrade(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1,
                            binary=get_release_binary("8280f62"))
    # The 64th log entry makes an idle replica write a manifest.
    paths = {f"/file{write_count}": write_count for write_count in range(56, 66)}
    client = cluster.start_client()
    for path, write_count in paths.items():
        with client.open_file(path, "w") as file:
            for _ in range(write_count):
                file.write(0, b"saved")
                file.sync()
    client.disconnect()
    wait_until_fsck_passes(cluster)
    restore_current_backup(cluster, "first.backup")
    cluster.binary = BINARY
    cluster.stop_node("mds0")
    cluster.start_node("mds0")
    client = cluster.start_client()
    for path in paths:
        with client.open_file(path, "w") as file:
            file.truncate(MIB)
    client.disconnect()
    time.sleep(8)  # The replicas become idle.
    stop_data_servers(cluster)
    cluster.start_nodes(cluster.list_nodes("ds"))
    wait_until_fsck_passes(cluster)
    restore_current_backup(cluster, "second.backup")
    assert list(cluster.directory.glob("ds*/*/diverged-*.log")) == []

"""New permissions are recorded after a restore, while the newest replica of a stripe is late."""

from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster
from cluster.test_restore_permission_records import get_mode, set_mode
from cluster.test_restore_permissions import write_byte
from cluster.workloads import MIB
from support.cluster import Cluster


def restore_without_newest_replica(cluster: Cluster, lost_mode: int | None = None) -> str:
    """Returns the stopped server with the last write to stripe 1. Stripe 0 is unused."""
    write_byte(cluster, "/file", MIB)
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    stale_node, late_node = list_stripe_servers(cluster, "/file")[1]
    cluster.stop_node(stale_node)
    cluster.copy_disk(stale_node)
    start_in_turn(cluster, [stale_node])
    if lost_mode is not None:
        set_mode(cluster, lost_mode)
    write_byte(cluster, "/file", MIB + 1)
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    cluster.restore_disk(stale_node)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node != late_node])
    return late_node


def restore_only_second_stripe(cluster: Cluster, backup_path: Path) -> None:
    wait_until_fsck_passes(cluster)
    nodes = list_stripe_servers(cluster, "/file")[1]
    stop_data_servers(cluster)
    for node in nodes:
        for path in cluster.get_disk_path(node).glob("*-0[.-]*"):
            path.unlink()
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, nodes)


@pytest.mark.parametrize("has_restart", [False, True])
def test_late_replica_is_used_and_gets_the_mode_with_its_next_write(
        start_cluster: StartCluster, has_restart: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1, snapshot_entries=5)
    late_node = restore_without_newest_replica(cluster)
    write_byte(cluster, "/file", 0)
    backup_path = take_backup(cluster, "second.backup")
    for offset, mode in enumerate((0o640, 0o600), start=1):
        set_mode(cluster, mode)
        write_byte(cluster, "/file", offset)
    if has_restart:
        cluster.reconfigure_node("mds0")
    start_in_turn(cluster, [late_node])
    assert cluster.run_command("get", "/file", "-").stdout.replace("\0", "") == "xxxxx"
    assert get_mode(cluster) == "600"
    write_byte(cluster, "/file", MIB + 2)
    restore_only_second_stripe(cluster, backup_path)
    assert get_mode(cluster) == "600"


def test_late_replica_with_an_unknown_private_mode_is_not_exposed(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    late_node = restore_without_newest_replica(cluster, lost_mode=0o600)
    set_mode(cluster, 0o666)
    write_byte(cluster, "/file", 0)
    start_in_turn(cluster, [late_node])
    result = cluster.run_command("get", "/file", "-", check=False)
    assert result.returncode != 0 or get_mode(cluster) == "600"

"""Restores in which no data server reports a stripe that was first written after the backup."""

import time
from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster
from cluster.test_restore_lost_evidence import mark_xfail
from cluster.test_restore_permission_records import run_with_unreadable_log
from cluster.workloads import MIB
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until
from support.releases import get_release_binary
from support.users import needs_root

STRIPING = {"stripe_count": 4, "stripe_unit": MIB}


def write_units(cluster: Cluster, units: list[int]) -> None:
    """Commits one byte at the start of each of `units`, in turn."""
    client = cluster.start_client()
    for unit in units:
        client.write_file("/file", b"x", offset=unit * MIB, striping=STRIPING)
    client.disconnect()
    wait_until_fsck_passes(cluster)


def create_backup(cluster: Cluster, units: list[int]) -> Path:
    """Returns a backup in which /file has data in `units`."""
    client = cluster.start_client()
    client.write_file("/file", b"", striping=STRIPING)
    client.disconnect()
    write_units(cluster, units)
    return take_backup(cluster)


def move_replicas_away(cluster: Cluster, nodes: list[str], stripe: int) -> None:
    for node in nodes:
        log_path, = cluster.get_disk_path(node).glob(f"*-{stripe}.log")
        for path in [log_path, *log_path.parent.glob(f"{log_path.stem}-*.seg")]:
            path.rename(cluster.directory / f"{node}-{path.name}")


def restore_in_turn(cluster: Cluster, backup_path: Path, *arguments: object) -> None:
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path, *arguments)
    start_in_turn(cluster, cluster.list_nodes("ds"))


def assert_incomplete(cluster: Cluster) -> None:
    assert cluster.run_command("get", "/file", "-", check=False).returncode != 0
    assert "incomplete" in cluster.run_command("fsck", check=False).stdout


def list_written_units(cluster: Cluster) -> list[int]:
    content = cluster.run_command("get", "/file", "-").stdout
    return [unit for unit, character in enumerate(content[::MIB]) if character == "x"]


@pytest.mark.parametrize("earlier_units, later_units", [
    ([4], [2]), ([], [4, 2]), ([], [2, 4]), ([0], [2]), ([], [4, 1, 2, 3])])
def test_deletion_that_both_mirrors_of_a_stripe_missed_marks_the_file(
        start_cluster: StartCluster, earlier_units: list[int], later_units: list[int]) -> None:
    cluster = start_cluster(metadata_servers=1)
    backup_path = create_backup(cluster, earlier_units)
    write_units(cluster, later_units)
    for node in list_stripe_servers(cluster, "/file")[0]:
        cluster.stop_node(node)
    cluster.start_client().remove_file("/file")
    time.sleep(3)  # The running servers delete the replicas.
    restore_in_turn(cluster, backup_path)
    assert_incomplete(cluster)


@pytest.mark.parametrize("missing_stripe", [0, 1, 2])
def test_missing_stripe_is_detected_from_copied_replicas(
        start_cluster: StartCluster, missing_stripe: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    backup_path = create_backup(cluster, [])
    write_units(cluster, [4, 1, 2])
    previous_nodes = cluster.list_nodes("ds")
    start_in_turn(cluster, ["ds2", "ds3"])
    for node in previous_nodes:
        cluster.run_command("drain", node)
    cluster.wait_for_status(
        lambda status: sum(server["state"] == "drained" for server in status["data_servers"]) == 2,
        f"{previous_nodes} are drained")
    wait_until(lambda: not any(list(cluster.get_disk_path(node).glob("*.log"))
                               for node in previous_nodes), "the first replicas are deleted")
    nodes = list_stripe_servers(cluster, "/file")[missing_stripe]
    stop_data_servers(cluster)
    move_replicas_away(cluster, nodes, missing_stripe)
    restore_in_turn(cluster, backup_path)
    assert_incomplete(cluster)


@pytest.mark.parametrize("has_later_write", [False, True])
def test_accepted_missing_stripe_does_not_mark_the_file_again(
        start_cluster: StartCluster, has_later_write: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = create_backup(cluster, [4])
    write_units(cluster, [2])
    nodes = list_stripe_servers(cluster, "/file")[2]
    stop_data_servers(cluster)
    move_replicas_away(cluster, nodes, 2)
    restore_in_turn(cluster, backup_path)
    assert_incomplete(cluster)
    cluster.run_command("accept-loss", "/file")
    backup_path = take_backup(cluster, "later.backup")
    write_units(cluster, [0] if has_later_write else [])
    restore_in_turn(cluster, backup_path)
    assert list_written_units(cluster) == ([0, 4] if has_later_write else [4])


def test_last_report_withdraws_the_mark_of_a_sparse_file(start_cluster: StartCluster) -> None:
    cluster = start_cluster(metadata_servers=1)
    backup_path = create_backup(cluster, [4])
    write_units(cluster, [2])
    late_nodes = list_stripe_servers(cluster, "/file")[2]
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node not in late_nodes])
    cluster.kill_nodes("mds0")
    cluster.start_node("mds0")
    start_in_turn(cluster, late_nodes)
    wait_until_fsck_passes(cluster)
    assert list_written_units(cluster) == [2, 4]


@pytest.mark.parametrize("upgraded_kind", ["mds", "ds"])
def test_sparse_file_from_a_rolling_upgrade_is_readable_after_a_restore(
        start_cluster: StartCluster, upgraded_kind: str) -> None:
    cluster = start_cluster(metadata_servers=1, binary=get_release_binary("8280f62"))
    backup_path = create_backup(cluster, [4])
    cluster.binary = BINARY
    for node in cluster.list_nodes(upgraded_kind):
        cluster.reconfigure_node(node)
    write_units(cluster, [2, 1])
    restore_in_turn(cluster, backup_path)
    wait_until_fsck_passes(cluster)
    assert list_written_units(cluster) == [1, 2, 4]


@pytest.mark.parametrize("has_later_write", [
    True, mark_xfail(False, "records of an earlier release have no stripe count")])
def test_missing_stripe_of_an_earlier_release_marks_the_file(
        start_cluster: StartCluster, has_later_write: bool) -> None:
    cluster = start_cluster(metadata_servers=1, binary=get_release_binary("8280f62"))
    backup_path = create_backup(cluster, [4])
    write_units(cluster, [2])
    cluster.binary = BINARY
    for node in cluster.list_nodes("mds") + cluster.list_nodes("ds"):
        cluster.reconfigure_node(node)
    write_units(cluster, [0] if has_later_write else [])
    nodes = list_stripe_servers(cluster, "/file")[2]
    stop_data_servers(cluster)
    move_replicas_away(cluster, nodes, 2)
    restore_in_turn(cluster, backup_path)
    assert_incomplete(cluster)


@needs_root
@pytest.mark.parametrize("repaired_count", [0, 1, 2])
def test_only_stripe_with_unreadable_mirrors_marks_the_file(
        start_cluster: StartCluster, repaired_count: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    backup_path = create_backup(cluster, [])
    write_units(cluster, [1])
    nodes = cluster.list_nodes("ds")
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    for node in nodes:
        run_with_unreadable_log(cluster, node)
    move_replicas_away(cluster, nodes[repaired_count:], 1)
    cluster.kill_nodes("mds0")
    cluster.start_node("mds0")
    start_in_turn(cluster, nodes)
    if repaired_count == 0:
        assert "incomplete" in cluster.run_command("fsck", check=False).stdout
    else:
        wait_until_fsck_passes(cluster)
        assert list_written_units(cluster) == [1]

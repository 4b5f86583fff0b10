"""Restores after disk replacements, writes and mode changes that the backup lacks."""

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn,
                              stop_data_servers, take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster, assert_copy_has_no_zeros, restore_cluster
from cluster.workloads import MIB
from support.cluster import Cluster


def write_and_disconnect(cluster: Cluster, size: int, mirror_count: int = 1) -> None:
    client = cluster.start_client()
    client.write_file("/file", b"x" * size, striping={
        "stripe_count": 2, "stripe_unit": MIB, "mirror_count": mirror_count})
    client.disconnect()
    wait_until_fsck_passes(cluster)


def replace_disk(cluster: Cluster, node: str) -> None:
    cluster.wipe_disk(node)
    cluster.wait_for_server_state(node, "down")
    start_in_turn(cluster, [node])


def test_restore_after_the_replacement_of_one_of_two_disks_returns_no_zeros(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    write_and_disconnect(cluster, 0)
    backup_path = take_backup(cluster)
    write_and_disconnect(cluster, 2 * MIB)
    node = list_stripe_servers(cluster, "/file")[0][0]
    path = cluster.get_disk_path(node)
    cluster.reconfigure_node(node, data_dir=[str(path), str(path.with_name("other"))])
    replace_disk(cluster, node)
    restore_cluster(cluster, backup_path)
    assert_copy_has_no_zeros(cluster)


@pytest.mark.parametrize("is_replaced_before_restore", [False, True])
def test_restore_after_the_disk_loss_of_an_added_server_returns_no_zeros(
        start_cluster: StartCluster, is_replaced_before_restore: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    write_and_disconnect(cluster, 0)
    backup_path = take_backup(cluster)
    write_and_disconnect(cluster, 2 * MIB)
    start_in_turn(cluster, ["ds2"])
    cluster.run_command("drain", list_stripe_servers(cluster, "/file")[0][0], "--wait")
    assert list_stripe_servers(cluster, "/file")[0] == ["ds2"]
    if is_replaced_before_restore:
        replace_disk(cluster, "ds2")
    else:
        cluster.wipe_disk("ds2")
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, ["ds2", "ds0", "ds1"])
    assert_copy_has_no_zeros(cluster)


@pytest.mark.parametrize("change", ["earlier_replacement", "mirror_replacement", "added_server"])
def test_new_disk_that_loses_no_stripe_marks_no_file(
        start_cluster: StartCluster, change: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    if change == "earlier_replacement":
        replace_disk(cluster, "ds0")
    write_and_disconnect(cluster, 0, mirror_count=2 if change == "mirror_replacement" else 1)
    backup_path = take_backup(cluster)
    write_and_disconnect(cluster, MIB)  # The second stripe has no data.
    if change == "mirror_replacement":
        replace_disk(cluster, "ds0")
    elif change == "added_server":
        start_in_turn(cluster, ["ds2"])
    for restore_number in (1, 2):
        restore_cluster(cluster, backup_path, restore_number)
        assert len(cluster.run_command("get", "/file", "-").stdout) == MIB
        wait_until_fsck_passes(cluster)


def test_modification_times_follow_the_writes_of_two_lost_histories(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    paths = ["/unchanged", "/d", "/b", "/c", "/a", "/new"]
    client = cluster.start_client()
    for path in sorted(paths):
        client.write_file(path, b"1")
    client.disconnect()
    backup_path = take_backup(cluster)
    for restore_number, written_paths in enumerate((paths[1:3], paths[3:5]), start=1):
        client = cluster.start_client()
        for path in written_paths:
            client.write_file(path, b"2")
        client.disconnect()
        wait_until_fsck_passes(cluster)
        restore_cluster(cluster, backup_path, restore_number)
    client = cluster.start_client()
    client.write_file("/new", b"2")
    times = [client.get_attributes(path)["modify_time_ns"] for path in paths]
    assert times == sorted(set(times))


def test_restore_keeps_bytes_from_after_a_chmod_private(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    write_and_disconnect(cluster, 1)
    backup_path = take_backup(cluster)
    mount = cluster.mount()
    (mount.path / "file").chmod(0o600)
    mount.unmount()
    write_and_disconnect(cluster, 2)
    restore_cluster(cluster, backup_path)
    attributes = cluster.start_client().get_attributes("/file")
    assert attributes["size"] == 1 or attributes["mode"] & 0o077 == 0

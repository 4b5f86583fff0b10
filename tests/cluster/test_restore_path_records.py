"""Restores that depend on the path restrictions and stripe counts of metadata format 5."""

import contextlib
import os
import stat
from collections.abc import Callable

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.test_restore_missing_stripes import (assert_incomplete, create_backup,
                                                  move_replicas_away, restore_in_turn,
                                                  write_units)
from cluster.test_restore_permission_records import get_mode, set_mode
from cluster.test_restore_permissions import write_byte
from cluster.workloads import MIB
from support.client import ClientError
from support.cluster import Cluster
from support.processes import wait_until

PATH = "/project/file"


def create_project_directory(cluster: Cluster, mode: int) -> None:
    mount = cluster.mount()
    (mount.path / "project").mkdir()
    (mount.path / "project").chmod(mode)
    mount.unmount()


def restore_without_newest_replica(cluster: Cluster, path: str, stripe: int,
                                   change_file: Callable[[], None]) -> str:
    """Takes a backup, calls `change_file`, and restores with one stale mirror of `stripe`.

    Returns the server of the other mirror, which is still stopped.
    """
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    stale_node, late_node = list_stripe_servers(cluster, path)[stripe]
    cluster.stop_node(stale_node)
    cluster.copy_disk(stale_node)
    start_in_turn(cluster, [stale_node])
    change_file()
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    cluster.restore_disk(stale_node)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node != late_node])
    return late_node


def assert_written_byte_count(cluster: Cluster, path: str, expected_count: int) -> None:
    result = cluster.run_command("get", path, "-", check=False)
    assert (result.stderr, result.stdout.count("x")) == ("", expected_count)


@pytest.mark.parametrize("directory_mode", [0o775, 0o770, 0o700], ids=oct)
def test_file_that_was_written_in_the_trash_keeps_its_mode(
        start_cluster: StartCluster, directory_mode: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    create_project_directory(cluster, directory_mode)
    cluster.run_command("trash", "set", "/project", "--retention", "7d")
    client = cluster.start_client()
    client.write_file(PATH, b"first", mode=0o660)
    backup_path = take_backup(cluster)
    with client.open_file(PATH, "w") as file:
        client.remove_file(PATH)
        file.write(5, b"second")
    client.disconnect()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    client = cluster.start_client()
    assert client.read_file(PATH) == b"firstsecond"
    assert oct(stat.S_IMODE(client.get_attributes(PATH)["mode"])) == oct(0o660)


@pytest.mark.parametrize("directory_mode, later_mode, expected_mode", [
    (0o775, 0o770, 0o660), (0o775, 0o700, 0o600), (0o770, 0o700, 0o600)], ids=oct)
def test_write_in_the_trash_keeps_the_restriction_of_the_last_name(
        start_cluster: StartCluster, directory_mode: int, later_mode: int,
        expected_mode: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    create_project_directory(cluster, directory_mode)
    cluster.run_command("trash", "set", "/project", "--retention", "7d")
    client = cluster.start_client()
    client.write_file(PATH, b"first", mode=0o664)
    backup_path = take_backup(cluster)
    mount = cluster.mount()
    (mount.path / "project").chmod(later_mode)
    mount.unmount()
    with client.open_file(PATH, "w") as file:
        client.remove_file(PATH)
        file.write(5, b"second")
    client.disconnect()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    client = cluster.start_client()
    assert client.read_file(PATH) == b"firstsecond"
    assert oct(stat.S_IMODE(client.get_attributes(PATH)["mode"])) == oct(expected_mode)


@pytest.mark.parametrize("directory_mode", [0o755, 0o750], ids=oct)
def test_late_replica_of_a_renamed_file_is_adopted(
        start_cluster: StartCluster, directory_mode: int) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    create_project_directory(cluster, directory_mode)
    write_byte(cluster, f"{PATH}.tmp", MIB)
    client = cluster.start_client()
    client.rename_file(f"{PATH}.tmp", PATH)
    client.disconnect()
    late_node = restore_without_newest_replica(
        cluster, PATH, 1, lambda: write_byte(cluster, PATH, MIB + 1))
    write_byte(cluster, PATH, 0)
    start_in_turn(cluster, [late_node])
    assert_written_byte_count(cluster, PATH, 3)


@pytest.mark.parametrize("is_stripe_new", [False, True])
def test_late_replica_without_later_data_does_not_mark_the_file(
        start_cluster: StartCluster, is_stripe_new: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    write_byte(cluster, "/file", 0)
    if not is_stripe_new:
        write_byte(cluster, "/file", MIB)
    late_node = restore_without_newest_replica(
        cluster, "/file", 0, lambda: write_byte(cluster, "/file", MIB))
    write_byte(cluster, "/file", 1)
    start_in_turn(cluster, [late_node])
    assert_written_byte_count(cluster, "/file", 3)
    wait_until_fsck_passes(cluster)


def test_late_replica_with_overwritten_bytes_marks_the_file(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    write_byte(cluster, "/file", 2)

    def write_both_stripes() -> None:
        write_byte(cluster, "/file", 0)
        write_byte(cluster, "/file", MIB)

    late_node = restore_without_newest_replica(cluster, "/file", 0, write_both_stripes)
    write_byte(cluster, "/file", 1)
    start_in_turn(cluster, [late_node])
    assert_incomplete(cluster)


@pytest.mark.parametrize("has_earlier_chmod", [False, True])
def test_late_replica_of_a_new_stripe_keeps_its_private_mode(
        start_cluster: StartCluster, has_earlier_chmod: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"", striping={"stripe_count": 2, "stripe_unit": MIB})
    client.disconnect()
    if has_earlier_chmod:
        set_mode(cluster, 0o664)

    def write_private_byte() -> None:
        set_mode(cluster, 0o600)
        write_byte(cluster, "/file", MIB)

    late_node = restore_without_newest_replica(cluster, "/file", 1, write_private_byte)
    write_byte(cluster, "/file", 0)
    start_in_turn(cluster, [late_node])
    result = cluster.run_command("get", "/file", "-", check=False)
    assert result.stdout[MIB:] != "x" or get_mode(cluster) == "600"


def test_late_replica_of_a_new_stripe_with_the_mode_of_the_backup_is_adopted(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"", striping={"stripe_count": 2, "stripe_unit": MIB})
    client.disconnect()
    set_mode(cluster, 0o664)
    late_node = restore_without_newest_replica(
        cluster, "/file", 1, lambda: write_byte(cluster, "/file", MIB))
    write_byte(cluster, "/file", 0)
    start_in_turn(cluster, [late_node])
    assert_written_byte_count(cluster, "/file", 2)
    assert get_mode(cluster) == "664"


@pytest.mark.parametrize("has_uncommitted_write", [False, True])
def test_missing_stripe_is_detected_beside_an_uncommitted_write(
        start_cluster: StartCluster, has_uncommitted_write: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = create_backup(cluster, [4])
    write_units(cluster, [2])
    nodes = list_stripe_servers(cluster, "/file")[2]
    writer = cluster.start_client()
    file = writer.open_file("/file", "w")
    if has_uncommitted_write:
        data = os.urandom(MIB)
        for unit in range(1, 64, 4):  # The client sends only full batches of stripe 1.
            file.write(unit * MIB, data)
        for node in list_stripe_servers(cluster, "/file")[1]:
            wait_until(lambda: cluster.has_bytes_on_disk(node, data[:24]), f"{node} has a batch",
                       timeout=15)
    cluster.kill_nodes("mds0")
    writer.process.kill()
    stop_data_servers(cluster)
    move_replicas_away(cluster, nodes, 2)
    restore_in_turn(cluster, backup_path)
    with contextlib.suppress(ClientError), cluster.start_client().open_file("/file") as file:
        assert file.read(2 * MIB, 1) != b"\0"

"""Restores of files that are in the trash in the backup, and are undeleted and written after it."""

import stat

import pytest

from cluster.restores import take_backup, wait_until_fsck_passes
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.test_restore_lost_evidence import mark_xfail
from cluster.test_restore_path_records import PATH, create_project_directory
from support.build import BINARY
from support.cluster import Cluster
from support.releases import get_release_binary


def create_trash_entry(cluster: Cluster, directory_mode: int) -> None:
    create_project_directory(cluster, directory_mode)
    cluster.run_command("trash", "set", "/project", "--retention", "7d")
    client = cluster.start_client()
    client.write_file(PATH, b"first", mode=0o644)
    client.remove_file(PATH)
    client.disconnect()


def set_directory_mode(cluster: Cluster, mode: int) -> None:
    mount = cluster.mount()
    (mount.path / "project").chmod(mode)
    mount.unmount()


def undelete_and_write(cluster: Cluster) -> None:
    cluster.run_command("undelete", PATH)
    client = cluster.start_client()
    client.write_file(PATH, b"second", offset=5)
    client.disconnect()
    wait_until_fsck_passes(cluster)


def undelete_and_get_mode(cluster: Cluster) -> str:
    cluster.run_command("undelete", PATH)
    return oct(stat.S_IMODE(cluster.start_client().get_attributes(PATH)["mode"]))


@pytest.mark.parametrize("mode_at_removal", [
    0o755, mark_xfail(0o700, "the restriction at the removal is compared, not that of the backup")],
    ids=oct)
def test_undeleted_file_exposes_no_bytes_from_a_private_directory(
        start_cluster: StartCluster, mode_at_removal: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    create_trash_entry(cluster, mode_at_removal)
    set_directory_mode(cluster, 0o755)
    backup_path = take_backup(cluster)
    set_directory_mode(cluster, 0o700)
    undelete_and_write(cluster)
    restore_cluster(cluster, backup_path)
    assert undelete_and_get_mode(cluster) == oct(0o600)


@pytest.mark.parametrize("release", [
    None, mark_xfail("8280f62", "an entry of an earlier release has no unlinked_restriction")])
def test_undeleted_file_keeps_its_mode_in_an_unchanged_directory(
        start_cluster: StartCluster, release: str | None) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1,
                            binary=get_release_binary(release) if release else BINARY)
    create_trash_entry(cluster, 0o750)
    backup_path = take_backup(cluster)
    cluster.binary = BINARY
    for node in cluster.list_nodes("mds") + cluster.list_nodes("ds"):
        cluster.reconfigure_node(node)
    undelete_and_write(cluster)
    restore_cluster(cluster, backup_path)
    assert undelete_and_get_mode(cluster) == oct(0o644)

"""Restores of files that are in the trash in the backup, and are undeleted and written after it."""

import os
import stat

import pytest

from cluster.restores import take_backup, wait_until_fsck_passes
from cluster.test_restore_evidence import StartCluster, restore_cluster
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


@pytest.mark.parametrize("mode_at_removal", [0o755, 0o700], ids=oct)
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


@pytest.mark.parametrize("release", [None, "8280f62"])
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


@pytest.mark.parametrize("change, mode_in_backup, expected_mode", [
    ("chmod", 0o700, 0o644), ("chmod", 0o750, 0o600), ("remove", 0o700, 0o644),
    ("remove", 0o755, 0o600), ("rename", 0o755, 0o600)])
def test_restore_uses_the_ancestor_of_the_backup(
        start_cluster: StartCluster, change: str, mode_in_backup: int, expected_mode: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("trash", "set", "/", "--retention", "7d")
    mount = cluster.mount()
    ancestor = mount.path / "project"
    file_path = ancestor / "results/file"
    file_path.parent.mkdir(parents=True)
    file_path.parent.chmod(0o755)
    ancestor.chmod(0o755 if mode_in_backup == 0o700 else 0o700)
    file_path.write_bytes(b"first")
    file_path.chmod(0o644)
    file_path.unlink()
    ancestor.chmod(mode_in_backup)
    if change == "remove":
        file_path.parent.rmdir()
        ancestor.rmdir()
    elif change == "rename":
        ancestor.rename(mount.path / "renamed")
    backup_path = take_backup(cluster)

    def undelete_file() -> None:
        if change == "rename":
            (mount.path / "renamed").rename(mount.path / "project")
        cluster.run_command("undelete", "/project/results/file")

    undelete_file()
    ancestor.chmod(0o700)
    with file_path.open("ab") as file:
        file.write(b"second")
    mount.unmount()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    mount = cluster.mount()
    undelete_file()
    file_path = mount.path / "project/results/file"
    assert file_path.read_bytes() == b"firstsecond"
    assert oct(stat.S_IMODE(file_path.stat().st_mode)) == oct(expected_mode)


def test_least_restricted_trash_entry_applies(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    create_trash_entry(cluster, 0o755)
    cluster.run_command("undelete", PATH)
    mount = cluster.mount()
    directory = mount.path / "project"
    (directory / "private").mkdir(0o700)
    os.link(directory / "file", directory / "private/file")
    (directory / "file").unlink()
    (directory / "private/file").unlink()
    mount.unmount()
    backup_path = take_backup(cluster)
    set_directory_mode(cluster, 0o700)
    undelete_and_write(cluster)
    restore_cluster(cluster, backup_path)
    assert undelete_and_get_mode(cluster) == oct(0o600)

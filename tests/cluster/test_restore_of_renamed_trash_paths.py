"""Restores of a trashed file whose directory was renamed before the backup."""

import stat

import pytest

from cluster.restores import take_backup, wait_until_fsck_passes
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.test_restore_lost_evidence import mark_xfail


@pytest.mark.parametrize("directory_name", [
    "project", mark_xfail("renamed", "a path that no longer exists counts as unrestricted")])
def test_file_that_stays_in_a_private_directory_keeps_its_mode(
        start_cluster: StartCluster, directory_name: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("trash", "set", "/", "--retention", "7d")
    mount = cluster.mount()
    (mount.path / "project").mkdir(0o700)
    file_path = mount.path / "project/file"
    file_path.write_bytes(b"first")
    file_path.chmod(0o644)
    file_path.unlink()
    file_path.parent.rename(mount.path / directory_name)
    mount.unmount()
    backup_path = take_backup(cluster)
    target_path = f"/{directory_name}/file"
    cluster.run_command("undelete", "/project/file", "--to", target_path)
    client = cluster.start_client()
    client.write_file(target_path, b"second", offset=5)
    client.disconnect()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    cluster.run_command("undelete", "/project/file", "--to", target_path)
    mode = cluster.start_client().get_attributes(target_path)["mode"]
    assert oct(stat.S_IMODE(mode)) == oct(0o644)

"""A restore must not expose bytes that were written under other permissions than the backup's."""

import os
import stat
from pathlib import Path

import pytest

from cluster.restores import list_stripe_servers, take_backup
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.workloads import MIB
from support.cluster import Cluster
from support.users import needs_root


def write_byte(cluster: Cluster, path: str, offset: int) -> None:
    client = cluster.start_client()
    client.write_file(path, b"x", offset=offset, striping={"stripe_count": 2, "stripe_unit": MIB})
    client.disconnect()


def run_steps(cluster: Cluster, steps: str) -> Path:
    """Applies `steps` to a new /file, and returns the path of the backup."""
    write_byte(cluster, "/file", 0)
    mount = cluster.mount()
    for step in steps.split():
        name, _, argument = step.partition("=")
        if name == "backup":
            backup_path = take_backup(cluster)
        elif name == "chmod":
            (mount.path / "file").chmod(int(argument, 8))
        elif name == "chown":
            os.chown(mount.path / "file", int(argument), int(argument) + 1)
        elif name == "drain":
            for node in list_stripe_servers(cluster, "/file")[0]:
                cluster.run_command("drain", node, "--wait")
        else:
            write_byte(cluster, "/file", int(argument) * MIB)
    mount.unmount()
    return backup_path


@pytest.mark.parametrize("steps, expected_mode", [
    ("backup chmod=640 write=1", 0o640),
    ("backup chmod=600 write=0 drain", 0o600),
    ("backup chmod=640 write=0 chmod=600 write=1", 0o600),
    ("chmod=600 write=0 chmod=644 write=1 backup write=0", 0o644),
    ("chmod=600 backup chmod=666 write=0 chmod=600", 0o600)])
def test_restored_mode_is_limited_by_that_of_the_later_writes(
        start_cluster: StartCluster, steps: str, expected_mode: int) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = run_steps(cluster, steps)
    for restore_number in (1, 2):
        restore_cluster(cluster, backup_path, restore_number)
        client = cluster.start_client()
        assert stat.S_IMODE(client.get_attributes("/file")["mode"]) == expected_mode
        client.disconnect()
        write_byte(cluster, "/file", 0)


@needs_root
@pytest.mark.parametrize("steps", [
    "backup chown=2000 write=0", "backup chown=1000 write=0 chown=2000 write=1",
    "backup chown=1000 write=1 chown=2000 write=0",
    "chown=1000 write=0 chown=2000 write=1 backup write=0"])
def test_restored_owner_is_that_of_the_last_write(start_cluster: StartCluster, steps: str) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    restore_cluster(cluster, run_steps(cluster, steps))
    status = (cluster.mount().path / "file").stat()
    assert (status.st_uid, status.st_gid) == (2000, 2001)


def test_restore_keeps_bytes_from_after_a_chmod_of_the_directory_private(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    mount = cluster.mount()
    (mount.path / "directory").mkdir(0o755)
    write_byte(cluster, "/directory/file", 0)
    backup_path = take_backup(cluster)
    (mount.path / "directory").chmod(0o700)
    mount.unmount()
    write_byte(cluster, "/directory/file", 1)
    restore_cluster(cluster, backup_path)
    client = cluster.start_client()
    directory, file = map(client.get_attributes, ("/directory", "/directory/file"))
    assert file["size"] == 1 or file["mode"] & 0o077 == 0 or directory["mode"] & 0o077 == 0

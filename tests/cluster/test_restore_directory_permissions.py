"""A restore must not expose bytes that were written below a more restricted directory."""

import os
import stat
from pathlib import Path

import pytest

from cluster.restores import take_backup
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.test_restore_permissions import write_byte
from support.build import BINARY
from support.cluster import Cluster
from support.releases import get_release_binary
from support.users import needs_root

PATH = "/outer/inner/file"


def run_steps(cluster: Cluster, steps: str) -> Path:
    """Starts with the public directories of PATH, and /private. Returns the path of the backup."""
    mount = cluster.mount()
    for name, mode in (("outer", 0o755), ("outer/inner", 0o755), ("private", 0o700)):
        (mount.path / name).mkdir(mode)
    for step in steps.split():
        name, *arguments = step.split(":")
        paths = [mount.path / argument for argument in arguments]
        if name == "backup":
            backup_path = take_backup(cluster)
        elif name == "chmod":
            paths[0].chmod(int(arguments[1], 8))
        elif name == "chgrp":
            os.chown(paths[0], -1, 1234)
        elif name == "chown":
            os.chown(paths[0], 1234, -1)
        elif name == "move":
            paths[0].rename(paths[1])
        elif name == "link":
            os.link(*paths)
        elif name == "restart":
            cluster.binary = BINARY
            cluster.reconfigure_node("mds0")
        else:
            write_byte(cluster, arguments[0] if arguments else PATH, 0)
    mount.unmount()
    return backup_path


def get_mode(cluster: Cluster) -> int:
    client = cluster.start_client()
    mode = stat.S_IMODE(client.get_attributes(PATH)["mode"])
    client.disconnect()
    return mode


@pytest.mark.parametrize("steps, expected_mode", [
    ("write backup chmod:outer:700 write", 0o600),
    ("write backup chmod:outer/inner:750 restart write", 0o640),
    ("chmod:outer:750 write backup chmod:outer:700 write", 0o600),
    pytest.param("chmod:outer:750 write backup chgrp:outer write", 0o600, marks=needs_root),
    ("write backup move:outer/inner/file:private/file write:/private/file", 0o600),
    ("write backup move:outer/inner:private/inner write:/private/inner/file", 0o600),
    ("chmod:outer:700 write chmod:outer:755 backup chmod:outer:700 restart write", 0o600),
    ("write:/private/file move:private/file:outer/inner/file backup "
     "move:outer/inner/file:private/file write:/private/file", 0o600),
    ("move:outer:private/outer write:/private/outer/inner/file move:private/outer:outer backup "
     "move:outer:private/outer write:/private/outer/inner/file", 0o600),
    ("write backup write chmod:outer:700", 0o644),
    ("write backup chmod:outer:700 write chmod:outer:755 write", 0o644),
    ("write backup link:outer/inner/file:private/file write:/private/file", 0o644),
    ("chmod:outer:700 write backup chmod:outer/inner/file:640 write", 0o640),
    ("chmod:outer:700 write backup chmod:outer:750 write", 0o644)])
def test_restored_mode_is_limited_by_the_directories_of_the_later_writes(
        start_cluster: StartCluster, steps: str, expected_mode: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, snapshot_entries=5)
    backup_path = run_steps(cluster, steps)
    for restore_number in (1, 2):
        restore_cluster(cluster, backup_path, restore_number)
        assert get_mode(cluster) == expected_mode


def test_directory_that_became_private_before_an_upgrade_limits_the_mode(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1,
                            binary=get_release_binary("8280f62"))
    restore_cluster(cluster, run_steps(cluster, "write backup chmod:outer:700 restart write"))
    assert get_mode(cluster) == 0o600


def test_writes_below_an_unchanged_private_directory_add_no_permission_records(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, snapshot_entries=5)
    run_steps(cluster, "chmod:outer:700 write backup chmod:private:750 write restart write")
    assert cluster.run_json_command("layout", PATH)["stripes"][0]["version"] == 3


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the records do not identify the owner of a private directory")
def test_move_between_private_directories_of_two_users_exposes_no_later_bytes(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    restore_cluster(cluster, run_steps(
        cluster, "chmod:outer:700 chown:outer write backup "
        "move:outer/inner/file:private/file write:/private/file"))
    assert get_mode(cluster) == 0o600

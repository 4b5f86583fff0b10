"""A revocation or root squash is in force when its command returns, and survives a restore."""

import errno
import os
import subprocess
import time
from pathlib import Path

import pytest

from applications.sharing import expect_errno
from cluster.restores import finish_restore, restore_backup, restore_cluster, take_backup
from support.client import ClientError
from support.cluster import Cluster
from support.protocol import Protocol
from support.users import KeyHolder, expect_command_error, needs_root


def list_policies(cluster: Cluster) -> dict[str, tuple[bool, bool]]:
    return {key["name"]: (key["is_revoked"], key["root_squash"])
            for key in cluster.run_json_command("key", "list")["keys"]
            if key["is_revoked"] or key["root_squash"]}


def test_later_policies_survive_a_restore(start_cluster) -> None:
    cluster = start_cluster(data_servers=3)
    holder = KeyHolder(cluster, "client-1")
    cluster.run_command("mkdir", "/directory")
    cluster.run_command("key", "revoke", "client-2")
    cluster.run_command("key", "revoke", "client-3")
    backup_path = take_backup(cluster)
    cluster.run_command("key", "unrevoke", "client-2")
    cluster.run_command("key", "set", "client-3", "--root-squash", "on")
    cluster.run_command("key", "revoke", "client-1")
    restore_backup(cluster, backup_path)
    cluster.wait_for_status(bool, "a metadata server is active")
    removal = cluster.start_command("rm", "/directory", "--config", holder.config_path)
    with pytest.raises(subprocess.TimeoutExpired):
        removal.wait(2)
    cluster.start_nodes(cluster.list_nodes("ds"))
    finish_restore(cluster)
    assert removal.wait() == 1
    expect_command_error(holder, "the key client-1 is revoked", "ls", "/")
    assert list_policies(cluster) == {"client-1": (True, False), "client-3": (True, True)}
    cluster.run_command("stat", "/directory")


def test_revocation_that_only_one_server_knows(start_cluster) -> None:
    cluster = start_cluster(data_servers=2)
    holder = KeyHolder(cluster, "client-1")
    backup_path = take_backup(cluster)
    cluster.kill_nodes("ds0")
    cluster.run_command("key", "revoke", "client-1")
    restore_cluster(cluster, backup_path)
    expect_command_error(holder, "the key client-1 is revoked", "ls", "/")


def test_latest_squash_change_wins_among_the_servers(start_cluster) -> None:
    cluster = start_cluster(data_servers=3)
    backup_path = take_backup(cluster)
    cluster.kill_nodes("ds0")
    cluster.run_command("key", "set", "client-1", "--root-squash", "on")
    cluster.kill_nodes("ds1")
    cluster.run_command("key", "set", "client-1", "--root-squash", "off")
    cluster.run_command("key", "revoke", "client-1")
    restore_cluster(cluster, backup_path)
    assert list_policies(cluster) == {"client-1": (True, False)}


def reopen_until_leased(path: Path) -> None:
    """A file gets a lease once it has not changed for a second."""
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        path.read_bytes()


@needs_root
def test_root_squash_applies_to_cached_handles_and_names(start_cluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    root = cluster.mount(config_path=KeyHolder(cluster, "client-1").config_path).path
    (root / "hidden").mkdir(0o700)
    private, hidden = root / "private", root / "hidden/file"
    for path in (private, hidden):
        path.write_text("secret")
    private.chmod(0o600)
    reopen_until_leased(private)
    with open(private) as file:
        command = cluster.start_command("key", "set", "client-1", "--root-squash", "on")
        while command.poll() is None:
            for path in (private, hidden):
                try:
                    path.read_bytes()
                except PermissionError:
                    pass
        assert command.returncode == 0
        for path in (private, hidden):
            with expect_errno(errno.EACCES):
                path.read_bytes()
        with expect_errno(errno.EACCES):
            hidden.stat()
        time.sleep(1.5)
        os.stat(private)
        assert file.read() == "secret"
    for _ in range(100):
        with expect_errno(errno.EACCES):
            private.read_bytes()


def test_data_servers_refuse_a_revoked_operator_key(start_cluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    config_path = KeyHolder(cluster, "operator-1").config_path
    protocol = Protocol(cluster.start_client(config_path=config_path))
    address = cluster.get_status()["data_servers"][0]["address"]
    for method in ("ListStoredFiles", "InspectReplica"):
        cluster.run_command("key", "revoke", "operator-1")
        with pytest.raises(ClientError, match="the key operator-1 is revoked"):
            protocol.call_server(address, method, {})
        cluster.run_command("key", "unrevoke", "operator-1")
        protocol.call_server(address, method, {})

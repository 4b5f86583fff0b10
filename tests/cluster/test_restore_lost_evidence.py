"""Restores after disk changes and marks that leave no evidence on the data servers."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, start_in_turn, take_backup,
                              wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster, assert_copy_has_no_zeros, restore_cluster
from cluster.test_restore_lost_history import replace_disk, write_and_disconnect
from cluster.test_restore_marks import crash_writer
from cluster.workloads import MIB
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until
from support.releases import get_release_binary

# Pauses the mount argv[2] while it has an unsent write at offset 5 of the file argv[1].
WRITER_SCRIPT = """
import os, signal, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
os.pwrite(descriptor, b"tail", 5)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
input()
os.close(descriptor)
"""


def mark_xfail(value: object, reason: str) -> object:
    return pytest.param(
        value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def write_after_backup(cluster: Cluster) -> Path:
    write_and_disconnect(cluster, 0)
    backup_path = take_backup(cluster)
    write_and_disconnect(cluster, 2 * MIB)
    return backup_path


@pytest.mark.parametrize("change", ["replacement", "removal", "replacement_during_outage"])
def test_restore_after_a_disk_change_returns_no_zeros(
        start_cluster: StartCluster, change: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    backup_path = write_after_backup(cluster)
    node = list_stripe_servers(cluster, "/file")[0][0]
    disk_path = cluster.get_disk_path(node)
    other_path = disk_path.with_name("other")
    cluster.reconfigure_node(node, data_dir=[str(disk_path), str(other_path)])
    if change == "replacement":
        replace_disk(cluster, node)
    elif change == "removal":
        cluster.wipe_disk(node)
        cluster.wait_for_server_state(node, "down")
        config_path = cluster.directory / node / "config.toml"
        config_path.write_text(config_path.read_text().replace(f'"{disk_path}", ', ""))
        start_in_turn(cluster, [node])
    else:
        cluster.kill_nodes("mds0")
        cluster.wipe_disk(node)
        cluster.start_node(node)
        wait_until((disk_path / "identity").exists, "the new disk has an identity file")
        time.sleep(2)  # The identity is written.
    restore_cluster(cluster, backup_path)
    assert_copy_has_no_zeros(cluster)


@pytest.mark.parametrize("is_appended", [False, True])
def test_repeated_restore_keeps_the_mark_of_a_lost_stripe_after_an_append(
        start_cluster: StartCluster, is_appended: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    backup_path = write_after_backup(cluster)
    replace_disk(cluster, list_stripe_servers(cluster, "/file")[0][0])
    restore_cluster(cluster, backup_path)
    wait_until(lambda: cluster.run_json_command("stat", "/file")["is_incomplete"],
               "/file is marked")
    if is_appended:
        client = cluster.start_client()
        client.write_file("/file", b"tail", offset=2 * MIB)
        client.disconnect()
        time.sleep(3)  # The replica applies the commit record.
    restore_cluster(cluster, backup_path, restore_number=2)
    assert_copy_has_no_zeros(cluster)


@pytest.mark.parametrize("operation", ["none", "accept", "crash"])
def test_restore_keeps_the_modification_time_of_an_unwritten_file(
        start_cluster: StartCluster, operation: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    for path in ("/file", "/newer"):
        cluster.run_command("put", "-", path, input="saved")
    if operation == "accept":
        crash_writer(cluster, offset=0)
    backup_path = take_backup(cluster)
    if operation == "accept":
        cluster.run_command("accept-loss", "/file")
    elif operation == "crash":
        crash_writer(cluster, offset=0)
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    client = cluster.start_client()
    times = [client.get_attributes(path)["modify_time_ns"] for path in ("/file", "/newer")]
    assert times == sorted(times)


@pytest.mark.parametrize("steps", [
    "backup crash rewrite",
    mark_xfail("crash backup rewrite", "the mark of the backup ignores the loss status")])
def test_rewritten_file_is_readable_after_a_restore(
        start_cluster: StartCluster, steps: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    write_and_disconnect(cluster, 10, mirror_count=2)
    for step in steps.split():
        if step == "backup":
            backup_path = take_backup(cluster)
        elif step == "crash":
            crash_writer(cluster, offset=0)
        else:
            write_and_disconnect(cluster, 10)
    restore_cluster(cluster, backup_path)
    assert cluster.run_command("get", "/file", "-", check=False).stdout == "x" * 10


@pytest.mark.parametrize("is_backup_after_rewrite", [False, True])
def test_restore_keeps_the_late_mark_of_an_evicted_mount(
        start_cluster: StartCluster, is_backup_after_rewrite: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    write_and_disconnect(cluster, 5, mirror_count=2)
    backup_path = take_backup(cluster)
    mount = cluster.mount()
    writer = cluster.start_process(
        [sys.executable, "-c", WRITER_SCRIPT, mount.path / "file", mount.process.pid], "writer",
        stdin=subprocess.PIPE)
    try:
        wait_until(lambda: cluster.run_json_command("stat", "/file")["may_be_incomplete"],
                   "/file has an unreported loss")
        write_and_disconnect(cluster, 5)
        time.sleep(2)  # The abort record is appended.
        if is_backup_after_rewrite:
            backup_path = take_backup(cluster)
    finally:
        mount.process.send_signal(signal.SIGCONT)
    writer.communicate(b"\n", timeout=120)
    wait_until(lambda: cluster.run_json_command("stat", "/file")["is_incomplete"],
               "the mount has marked /file")
    mount.unmount()
    time.sleep(3)  # The replicas apply the loss status.
    restore_cluster(cluster, backup_path)
    cluster.run_command("put", "-", "/checkpoint", input="saved")
    result = cluster.run_command("mv", "/file", "/checkpoint", check=False)
    assert "incomplete" in result.stderr, result


@pytest.mark.parametrize("is_truncated", [False, True])
def test_file_that_is_rewritten_after_an_upgrade_is_readable_after_a_restore(
        start_cluster: StartCluster, is_truncated: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1,
                            binary=get_release_binary("8280f62"))
    write_and_disconnect(cluster, 10, mirror_count=2)
    backup_path = take_backup(cluster)
    crash_writer(cluster, offset=0)
    cluster.binary = BINARY
    for node in ("mds0", "ds0", "ds1"):
        cluster.reconfigure_node(node)
    if is_truncated:
        mount = cluster.mount()
        (mount.path / "file").write_bytes(b"")
        mount.unmount()
    write_and_disconnect(cluster, 10)
    restore_cluster(cluster, backup_path)
    assert cluster.run_command("get", "/file", "-", check=False).stdout == "x" * 10

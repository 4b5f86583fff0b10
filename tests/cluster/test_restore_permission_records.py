"""Restores whose replicas lack permission records, or lack one mirror of a sparse file."""

import concurrent.futures
import os
import stat
import subprocess
import time
from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.test_restore_lost_evidence import mark_xfail
from cluster.test_restore_permissions import run_steps, write_byte
from cluster.workloads import MIB
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until
from support.releases import get_release_binary
from support.users import needs_root


def get_mode(cluster: Cluster) -> str:
    return f"{stat.S_IMODE(cluster.start_client().get_attributes('/file')['mode']):o}"


def set_mode(cluster: Cluster, mode: int) -> None:
    mount = cluster.mount()
    (mount.path / "file").chmod(mode)
    mount.unmount()


@pytest.mark.parametrize("steps", [
    "backup mds0 ds0 ds1 chmod write",
    "backup chmod mds0 ds0 ds1 write",
    "mds0 ds0 ds1 backup chmod fill write",
    "mds0 backup chmod fill ds0 ds1 write",
    "mds0 ds1 backup chmod fill ds0 write"])
def test_write_after_an_upgrade_keeps_its_mode_across_a_restore(
        start_cluster: StartCluster, steps: str) -> None:
    """A step that names a node upgrades it."""
    cluster = start_cluster(data_servers=2, metadata_servers=1,
                            binary=get_release_binary("8280f62"))
    cluster.run_command("put", "-", "/file", input="public")
    for step in steps.split():
        if step == "backup":
            backup_path = take_backup(cluster)
        elif step == "chmod":
            set_mode(cluster, 0o600)
        elif step == "fill":
            client = cluster.start_client()
            for _ in range(5):
                client.write_file("/file", os.urandom(32 * MIB), offset=0)
            client.disconnect()
            time.sleep(8)  # The data servers compact the logs.
        elif step == "write":
            mount = cluster.mount()
            with open(mount.path / "file", "a") as file:
                file.write("secret")
            mount.unmount()
            wait_until_fsck_passes(cluster)
        else:
            cluster.binary = BINARY
            cluster.stop_node(step)
            cluster.start_node(step)
            cluster.wait_until_healthy()
    restore_cluster(cluster, backup_path)
    assert (cluster.mount().path / "file").read_bytes()[-6:] == b"secret"
    assert get_mode(cluster) == "600"


@pytest.mark.parametrize("mode", ["750", "640", "700"])
def test_restore_clears_the_set_group_id_bit_of_a_written_file(
        start_cluster: StartCluster, mode: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    restore_cluster(cluster, run_steps(cluster, f"chmod=2755 backup chmod={mode} write=0"))
    assert get_mode(cluster) == mode


def list_replica_files(cluster: Cluster, node: str) -> set[Path]:
    return {path for path in cluster.list_disk_files(node) if path.suffix in (".log", ".seg")}


def run_with_unreadable_log(cluster: Cluster, node: str) -> None:
    """Runs `node` until it asks the operator to move its only replica away."""
    path, = cluster.get_disk_path(node).glob("*.log")
    subprocess.run(["mount", "--bind", "--read-only", path, path], check=True)
    try:
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(cluster.start_node, node)  # It fails when the node is killed.
            wait_until(lambda: "move its files" in cluster.read_log(node), "the load has failed")
            cluster.kill_nodes(node)
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


@pytest.mark.parametrize("fault", [
    "none", "empty_disk", pytest.param("unreadable_replica", marks=needs_root),
    mark_xfail("moved_replica", "DeletedFileDetector infers a deletion"),
    mark_xfail("older_disk", "DeletedFileDetector infers a deletion")])
def test_sparse_file_with_one_intact_mirror_is_readable_after_a_restore(
        start_cluster: StartCluster, fault: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"", striping={"stripe_count": 2, "stripe_unit": MIB})
    client.disconnect()
    backup_path = take_backup(cluster)
    node = list_stripe_servers(cluster, "/file")[1][0]
    if fault == "older_disk":
        cluster.copy_disk(node)
        start_in_turn(cluster, [node])
    initial_paths = list_replica_files(cluster, node)
    write_byte(cluster, "/file", MIB)
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    paths = list_replica_files(cluster, node) - initial_paths
    assert paths
    if fault == "older_disk":
        cluster.restore_disk(node)
    elif fault == "empty_disk":
        cluster.wipe_disk(node)
    restore_backup(cluster, backup_path)
    if fault == "unreadable_replica":
        run_with_unreadable_log(cluster, node)
    if fault in ("moved_replica", "unreadable_replica"):
        for path in paths:
            path.rename(cluster.directory / path.name)
    start_in_turn(cluster, cluster.list_nodes("ds"))
    result = cluster.run_command("get", "/file", "-", check=False)
    assert (result.stderr, len(result.stdout)) == ("", MIB + 1)


@pytest.mark.parametrize("is_metadata_server_upgraded", [True, False])
def test_servers_that_joined_during_an_upgrade_mark_no_file_after_a_restore(
        start_cluster: StartCluster, is_metadata_server_upgraded: bool) -> None:
    earlier_binary = get_release_binary("8280f62")
    cluster = start_cluster(data_servers=2, metadata_servers=1, binary=earlier_binary)
    cluster.binary = BINARY
    if is_metadata_server_upgraded:
        cluster.reconfigure_node("mds0")
    start_in_turn(cluster, ["ds2", "ds3"])
    write_byte(cluster, "/file", 0)
    cluster.binary = BINARY if is_metadata_server_upgraded else earlier_binary
    backup_path = take_backup(cluster)
    cluster.binary = BINARY
    write_byte(cluster, "/file", MIB - 1)
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    time.sleep(3)  # LostStripeMarker scans periodically.
    result = cluster.run_command("get", "/file", "-", check=False)
    assert (result.stderr, len(result.stdout)) == ("", MIB)


@pytest.mark.parametrize("steps, lost_stripe", [
    ("write=1 backup chmod=600 write=0 write=1", 1),
    ("write=1 backup chmod=600 write=1 write=0", 1),
    ("write=1 backup chmod=600 write=1", 1),
    ("backup chmod=600 write=0 write=1", 0)])
def test_stripe_that_survives_a_restore_keeps_the_mode_of_its_write(
        start_cluster: StartCluster, steps: str, lost_stripe: int) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = run_steps(cluster, steps)
    wait_until_fsck_passes(cluster)
    for node in list_stripe_servers(cluster, "/file")[lost_stripe]:
        cluster.wipe_disk(node)
    restore_cluster(cluster, backup_path)
    assert get_mode(cluster) == "600"

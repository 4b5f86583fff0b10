"""Restores that follow a change of the data servers' failure domains or disks."""

import shutil
import time

import pytest

from cluster.restores import (restore_backup, start_in_turn, stop_data_servers, take_backup,
                              wait_until_fsck_passes)
from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB
from support.cluster import Cluster, get_server_status
from support.processes import wait_until


@pytest.mark.parametrize("is_change_in_backup, is_change_listed", [
    (True, True), (False, True), (False, False)])
def test_restore_waits_for_a_server_with_a_new_failure_domain(
        start_cluster: StartCluster, is_change_in_backup: bool, is_change_listed: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in ("ds1", "ds2"):
        cluster.reconfigure_node(node, failure_domain="rack1")
    client = cluster.start_client()
    client.write_file("/file", b"old", striping={"stripe_count": 1})
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    if not is_change_listed:
        cluster.stop_node("ds0")
    cluster.reconfigure_node("ds2", failure_domain="rack2")
    if is_change_in_backup:
        backup_path = take_backup(cluster, "second.backup")
    if is_change_listed:
        cluster.stop_node("ds0")
    client.write_file("/file", b"new content")
    client.disconnect()
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, ["ds0"])
    config_path = cluster.write_client_config(operation_timeout="15s")
    result = cluster.run_command("get", "--config", config_path, "/file", "-", check=False)
    assert result.returncode != 0 or result.stdout == "new content"


def replace_disk_online(cluster: Cluster, node: str) -> None:
    disk_path = cluster.get_disk_path(node)
    shutil.rmtree(disk_path.rename(disk_path.with_suffix(".old")), ignore_errors=True)
    disk_path.mkdir(mode=0o700, exist_ok=True)
    wait_until(lambda: "is in use, with 0 replicas" in cluster.read_log(node),
               f"{node} uses the empty disk")
    cluster.wait_for_status(
        lambda status: all(disk["state"] == "up"
                           for disk in get_server_status(status, node)["disks"]),
        f"the disks of {node} are up")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("has_registered", [True, False])
def test_disks_that_were_replaced_before_the_backup_mark_no_file(
        start_cluster: StartCluster, has_registered: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in ("ds0", "ds1"):
        disk_path = cluster.get_disk_path(node)
        cluster.reconfigure_node(node, data_dir=[str(disk_path), f"{disk_path}2"])
        time.sleep(3)  # The probes store the list of directories on both disks.
        replace_disk_online(cluster, node)
    if has_registered:
        cluster.reconfigure_node("mds0")
    client = cluster.start_client()
    client.write_file("/file", b"head", striping={"stripe_count": 3})
    client.write_file("/file", b"tail", offset=2 * MIB)
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    client.write_file("/file", b"HEAD")
    client.disconnect()
    time.sleep(3)  # The probes store the identities.
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds"))
    time.sleep(3)  # A correct server changes nothing, so there is no state to wait for.
    result = cluster.run_command("get", "/file", "-", check=False)
    assert result.returncode == 0, result.stderr
    assert result.stdout.replace("\0", "") == "HEADtail"

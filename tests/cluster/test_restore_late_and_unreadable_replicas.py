"""Restores with a late replica, unreadable mirrors, or a repetition before the last report."""

import time

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster
from cluster.test_restore_of_deleted_files import count_returned_zeros, delete_file_during_outage
from cluster.test_restore_permission_records import run_with_unreadable_log, set_mode
from cluster.test_restore_permissions import write_byte
from cluster.workloads import MIB
from support.users import needs_root


@pytest.mark.parametrize("has_chmod", [False, True])
def test_late_replica_is_used_after_a_write_to_another_stripe(
        start_cluster: StartCluster, has_chmod: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    write_byte(cluster, "/file", 0)
    write_byte(cluster, "/file", MIB)
    if has_chmod:
        set_mode(cluster, 0o640)
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    stale_node, late_node = list_stripe_servers(cluster, "/file")[1]
    cluster.stop_node(stale_node)
    cluster.copy_disk(stale_node)
    start_in_turn(cluster, [stale_node])
    write_byte(cluster, "/file", MIB + 1)
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    cluster.restore_disk(stale_node)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node != late_node])
    write_byte(cluster, "/file", 1)
    start_in_turn(cluster, [late_node])
    result = cluster.run_command("get", "/file", "-", check=False)
    assert (result.stderr, result.stdout.replace("\0", "")) == ("", "xxxx")


@needs_root
@pytest.mark.parametrize("unreadable_count", [1, 2])
def test_stripe_with_unreadable_mirrors_reads_no_zeros(
        start_cluster: StartCluster, unreadable_count: int) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    write_byte(cluster, "/file", 0)
    backup_path = take_backup(cluster)
    write_byte(cluster, "/file", MIB)
    write_byte(cluster, "/file", 2 * MIB)
    wait_until_fsck_passes(cluster)
    nodes = list_stripe_servers(cluster, "/file")[1][:unreadable_count]
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    for node in nodes:
        run_with_unreadable_log(cluster, node)
        log_path, = cluster.get_disk_path(node).glob("*.log")
        for path in [log_path, *log_path.parent.glob(f"{log_path.stem}-*.seg")]:
            path.rename(cluster.directory / f"{node}-{path.name}")
    start_in_turn(cluster, cluster.list_nodes("ds"))
    time.sleep(1)  # The scan for lost stripes follows the last report.
    fsck_status = cluster.run_command("fsck", check=False).returncode
    result = cluster.run_command("get", "/file", "-", check=False)
    assert result.stdout[MIB:MIB + 1] != "\0", f"fsck exited with {fsck_status}"


@pytest.mark.parametrize("is_restore_repeated", [False, True])
def test_partly_deleted_file_reads_no_zeros_after_an_interrupted_restore(
        start_cluster: StartCluster, is_restore_repeated: bool) -> None:
    cluster = start_cluster(metadata_servers=1)
    backup_path, nodes = delete_file_during_outage(cluster, stopped_count=1)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, nodes[:-1])
    time.sleep(8)  # A repair could copy the remaining replica of stripe 0 in this time.
    if is_restore_repeated:
        stop_data_servers(cluster)
        restore_backup(cluster, backup_path, "--number", 2)
        start_in_turn(cluster, nodes[:-1])
    start_in_turn(cluster, nodes[-1:])
    fsck_status = cluster.run_command("fsck", check=False).returncode
    assert count_returned_zeros(cluster) == 0, f"fsck exited with {fsck_status}"

"""Restores after disk replacements under earlier releases, or beside a dead server."""

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn,
                              stop_data_servers, take_backup)
from cluster.test_restore_evidence import StartCluster, assert_copy_has_no_zeros, restore_cluster
from cluster.test_restore_lost_evidence import mark_xfail, write_after_backup
from cluster.test_restore_lost_history import replace_disk, write_and_disconnect
from cluster.workloads import MIB
from support.build import BINARY
from support.releases import get_release_binary


@pytest.mark.parametrize("has_first_boot_id", [
    True, mark_xfail(False, "the old and the new disk have equal identity files")])
def test_restore_detects_a_disk_replacement_under_an_earlier_release(
        start_cluster: StartCluster, has_first_boot_id: bool) -> None:
    earlier_binary = get_release_binary("8280f62")
    cluster = start_cluster(data_servers=2, metadata_servers=1,
                            binary=BINARY if has_first_boot_id else earlier_binary)
    backup_path = write_after_backup(cluster)
    node = list_stripe_servers(cluster, "/file")[0][0]
    cluster.binary = earlier_binary
    replace_disk(cluster, node)
    cluster.binary = BINARY
    for restore_number in (1, 2):
        restore_cluster(cluster, backup_path, restore_number)
        assert_copy_has_no_zeros(cluster)


def test_replacement_before_the_backup_of_an_earlier_release_marks_no_file(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1,
                            binary=get_release_binary("8280f62"))
    replace_disk(cluster, "ds0")
    write_and_disconnect(cluster, 0)
    backup_path = take_backup(cluster)
    write_and_disconnect(cluster, MIB)  # The second stripe has no data.
    start_in_turn(cluster, ["ds2"])
    cluster.binary = BINARY
    restore_cluster(cluster, backup_path)
    assert len(cluster.run_command("get", "/file", "-").stdout) == MIB


def test_dead_server_beside_a_replaced_disk_blocks_files_until_its_drain(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="saved")
    backup_path = take_backup(cluster)
    mirrors = list_stripe_servers(cluster, "/file")[0]
    replaced_node, dead_node = sorted(set(cluster.list_nodes("ds")) - set(mirrors))
    replace_disk(cluster, replaced_node)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, [*mirrors, replaced_node])
    config_path = cluster.write_client_config(operation_timeout="15s")
    result = cluster.run_command("get", "--config", config_path, "/file", "-", check=False)
    assert dead_node in result.stderr and "leasefs drain" in result.stderr
    cluster.run_command("drain", dead_node)
    assert cluster.run_command("get", "/file", "-").stdout == "saved"

"""After a restore, a late replica counts a stripe that no server has reported yet."""

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster
from cluster.test_restore_path_records import assert_written_byte_count
from cluster.test_restore_permissions import write_byte
from cluster.workloads import MIB


@pytest.mark.parametrize("is_written_first", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="the report of the missing stripe does not remove the mark"))])
def test_late_report_of_a_new_stripe_leaves_the_file_readable(
        start_cluster: StartCluster, is_written_first: bool) -> None:
    """The late server is a mirror of both stripes, and the only one with the new stripe 1."""
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    write_byte(cluster, "/file", 0)
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    late_node = min(set.intersection(*map(set, list_stripe_servers(cluster, "/file"))))
    stale_nodes = [node for node in cluster.list_nodes("ds") if node != late_node]
    for node in stale_nodes:
        cluster.stop_node(node)
        cluster.copy_disk(node)
        start_in_turn(cluster, [node])
    write_byte(cluster, "/file", MIB)
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    for node in stale_nodes:
        cluster.restore_disk(node)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, stale_nodes)
    if is_written_first:
        write_byte(cluster, "/file", 1)
    start_in_turn(cluster, [late_node])
    if not is_written_first:
        write_byte(cluster, "/file", 1)
    assert_written_byte_count(cluster, "/file", 3)

"""fsck while a data server is stopped, and the new metadata server has yet to mark it as down."""

import pytest

from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB, ExpectedFiles


@pytest.mark.parametrize("is_stopped", [False, True])
def test_fsck_ignores_a_drained_server_after_a_failover(
        start_cluster: StartCluster, is_stopped: bool) -> None:
    cluster = start_cluster(metadata_servers=2)
    ExpectedFiles(cluster).write_files(count=1, size=MIB)
    cluster.run_command("drain", "ds3", "--wait")
    if is_stopped:
        cluster.stop_node("ds3")
    cluster.kill_nodes(cluster.get_active_metadata_server())
    cluster.run_command("fsck")


@pytest.mark.parametrize("is_drained", [False, True])
def test_fsck_reports_an_unreachable_server_unless_it_is_drained(
        start_cluster: StartCluster, is_drained: bool) -> None:
    """With this failure_timeout, ds3 is not marked as down before fsck ends."""
    cluster = start_cluster(metadata_servers=2, failure_timeout="60s")
    ExpectedFiles(cluster).write_files(count=1, size=8 * MIB)
    if is_drained:
        cluster.run_command("drain", "ds3", "--wait")
    cluster.stop_node("ds3")
    cluster.kill_nodes(cluster.get_active_metadata_server())
    result = cluster.run_command("fsck", check=False)
    expected_count = 0 if is_drained else 1
    assert result.returncode == expected_count, result
    assert result.stdout.count("its stored files cannot be listed") == expected_count, result
    assert is_drained or "/file0" in result.stdout

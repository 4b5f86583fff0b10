"""fsck while a data server is stopped, and the new metadata server has yet to mark it as down."""

import pytest

from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB, ExpectedFiles


@pytest.mark.parametrize("is_stopped", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=False, raises=AssertionError,  # fsck must start within failure_timeout of the takeover.
    reason="a failed listing of stored files ends fsck without a report"))])
def test_fsck_ignores_a_drained_server_after_a_failover(
        start_cluster: StartCluster, is_stopped: bool) -> None:
    cluster = start_cluster(metadata_servers=2)
    ExpectedFiles(cluster).write_files(count=1, size=MIB)
    cluster.run_command("drain", "ds3", "--wait")
    if is_stopped:
        cluster.stop_node("ds3")
    cluster.kill_nodes(cluster.get_active_metadata_server())
    cluster.run_command("fsck")

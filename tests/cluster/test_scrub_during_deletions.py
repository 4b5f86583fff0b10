"""A scrub reports no damage for a replica that is deleted while it is checked."""

import os

import pytest

from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB


@pytest.mark.parametrize("has_deletions", [False, True])
def test_scrub_logs_no_damage_of_deleted_files(
        start_cluster: StartCluster, has_deletions: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client, data = cluster.start_client(), os.urandom(MIB // 16)
    paths = [f"/file{index}" for index in range(150)]
    for path in paths:
        client.write_file(path, data)
    for index, path in enumerate(paths if has_deletions else []):
        if index % 10 == 0:
            cluster.run_command("scrub")
        client.remove_file(path)
    cluster.run_command("scrub", "--wait")
    for node in cluster.list_nodes("ds"):
        assert "is damaged" not in cluster.read_log(node)

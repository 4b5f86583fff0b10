"""The budget of concurrent copies holds across a restart of their target."""

import os
import time

import pytest

from cluster.restores import start_in_turn
from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB
from support.processes import wait_until

# 4 copies for each of 3 data servers, if each replica has at least 4 MiB.
MAX_COPY_COUNT = 12


@pytest.mark.parametrize("has_restart", [False, True])
def test_restart_of_a_target_adds_no_copies(start_cluster: StartCluster, has_restart: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client, data = cluster.start_client(), os.urandom(4 * MIB)
    for index in range(2 * MAX_COPY_COUNT):
        client.write_file(f"/file{index}", data, striping={"stripe_count": 1})
    start_in_turn(cluster, ["ds2"])
    cluster.run_command("drain", "ds0", "--rate", "100K")
    wait_until(lambda: cluster.get_status()["syncing_replica_count"] >= MAX_COPY_COUNT,
               "the drain uses the whole budget")
    if has_restart:
        cluster.stop_node("ds2")
        cluster.wait_for_server_state("ds2", "down")
        start_in_turn(cluster, ["ds2"])
    time.sleep(3)  # The drain starts a pass every 0.5 s.
    assert cluster.get_status()["syncing_replica_count"] <= MAX_COPY_COUNT

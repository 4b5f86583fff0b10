"""`drain --wait` while no metadata server is active."""

import os
import time

from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB

OUTAGE_SECONDS = 6  # Exceeds the 5 s for which `drain --wait` tolerates an obstacle.


def test_waiting_drain_outlasts_a_metadata_outage(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    file = cluster.start_client().open_file("/file", "w")  # Its replicas wait for move_delay.
    file.write(0, os.urandom(16 * MIB))
    file.sync()
    drain = cluster.start_command("drain", "ds1", "--wait")
    cluster.wait_for_server_state("ds1", "draining")
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    time.sleep(OUTAGE_SECONDS)
    cluster.start_nodes(cluster.list_nodes("mds"))
    cluster.wait_until_healthy()
    file.close()
    assert drain.wait(120) == 0, cluster.get_client_log_path("drain").read_text()

"""The latency of commits in a term that a waiting client has caused."""

import concurrent.futures
import time

import pytest

from cluster.test_isolated_metadata_server import count_handovers
from cluster.test_operator_procedures import StartCluster
from support.processes import wait_until

MIN_TERM_AGE = 15
OFFER_INTERVAL = 3
STALL_THRESHOLD = 0.18


@pytest.fixture
def work_directory_parent() -> str:
    """On a disk, the flushes of other tests can exceed STALL_THRESHOLD."""
    return "/dev/shm"


@pytest.mark.parametrize("is_handover", [False, True])
def test_commits_do_not_stall_after_a_handover(
        start_cluster: StartCluster, is_handover: bool) -> None:
    cluster = start_cluster(is_partitionable=True, metadata_servers=2)
    client = cluster.start_client()
    client.write_file("/file", b"saved")
    active = cluster.get_active_metadata_server()
    if is_handover:
        with cluster.firewall.partition([active], ["client"]):
            wait_until(lambda: count_handovers(cluster) == 1, "the standby takes over")
    else:
        cluster.reconfigure_node(active)
    assert client.read_file("/file") == b"saved"
    time.sleep(MIN_TERM_AGE)
    max_latencies = []
    with client.open_file("/file", "w") as file:
        for _ in range(6):
            latencies, deadline = [], time.monotonic() + OFFER_INTERVAL + 0.5
            while (start_time := time.monotonic()) < deadline:
                file.write(0, b"saved")
                file.sync()
                latencies.append(time.monotonic() - start_time)
            max_latencies.append(round(max(latencies), 3))
    print("maximum latency per interval:", max_latencies)
    assert min(max_latencies) < STALL_THRESHOLD


def test_busy_successor_hands_over_to_a_waiting_client(start_cluster: StartCluster) -> None:
    cluster = start_cluster(is_partitionable=True, metadata_servers=2)
    active = cluster.get_active_metadata_server()
    standby, = set(cluster.list_nodes("mds")) - {active}
    config_path = cluster.write_client_config(operation_timeout="45s")
    client = cluster.start_client("local", config_path)
    client.write_file("/file", b"saved")
    with cluster.firewall.partition([active], ["local"]):
        wait_until(lambda: count_handovers(cluster) == 1, "the standby takes over")
    with (cluster.firewall.partition([standby], ["job"]),
          concurrent.futures.ThreadPoolExecutor(1) as executor):
        write = executor.submit(
            lambda: cluster.start_client("job", config_path).write_file("/output", b"saved"))
        while not write.done():
            client.write_file("/file", b"saved")
        write.result()

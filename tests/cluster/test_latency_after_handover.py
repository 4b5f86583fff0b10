"""The latency of commits in a term that a waiting client has caused."""

import time

import pytest

from cluster.test_isolated_metadata_server import count_handovers
from cluster.test_operator_procedures import StartCluster
from support.processes import wait_until

MIN_TERM_AGE = 15
OFFER_INTERVAL = 3
STALL_THRESHOLD = 0.18


@pytest.mark.parametrize("is_handover", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="each handover offer pauses the journal for 200 ms, until the term ends"))])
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

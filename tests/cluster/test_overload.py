"""Many more writers than the data servers' links can carry, behind queues of seconds."""

import pytest

from support.network import enter_private_network, has_network_privileges
from support.rate_limited_cluster import RateLimitedCluster

MIB = 1 << 20
SERVER_COUNT = 4
CLIENT_COUNT = 200
RECORD_SIZE = 47008
MIRROR_COUNT = 2


@pytest.fixture
def congested_cluster(work_directory):
    """Each link carries 4 MiB/s and queues 2 s."""
    if not has_network_privileges():
        pytest.skip("rate limits need root and network namespaces")
    with enter_private_network():
        cluster = RateLimitedCluster(work_directory / "cluster", SERVER_COUNT, 4 * MIB,
                                     queue_ms=2000, metadata_servers=1)
        try:
            cluster.start_all_nodes()
            yield cluster
        finally:
            cluster.shut_down()


def test_strided_overload_is_sent_once_and_fails_no_server(congested_cluster):
    """If each client sent one record per server unannounced, that would exceed the queues."""
    cluster, size = congested_cluster, 6 * CLIENT_COUNT * RECORD_SIZE
    result = cluster.run_json_command(
        "bench", "checkpoint", "--no-shared-connections", "--clients", CLIENT_COUNT, "--pattern",
        "strided", "--record-size", RECORD_SIZE, "--size", size)
    assert result["verified"]
    assert sum(cluster.get_received_bytes().values()) < 1.1 * MIRROR_COUNT * size
    assert cluster.get_resent_share() < 0.05
    log = cluster.read_log("mds0")
    for message in (" is down: ", "is slower than", " cannot reach ", "expired"):
        assert message not in log

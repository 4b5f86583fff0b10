"""A file without committed data gets a writer while all mirrors of a stripe are stopped."""

import errno
import os
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB
from support.client import ClientError
from support.cluster import Cluster
from support.processes import wait_until


@pytest.mark.parametrize("has_new_term", [False, True])
@pytest.mark.parametrize("stripe_count", [1, 4])
def test_empty_file_leaves_mirrors_that_have_just_stopped(
        start_cluster: Callable[..., Cluster], stripe_count: int, has_new_term: bool) -> None:
    """A server may register for 0.3 s after its connection has closed, or 4 s in a new term."""
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout="20s"))
    client.open_file("/file", "w", striping={"stripe_count": stripe_count}).close()
    data = os.urandom(4 * MIB)
    cluster.kill_nodes(*list_stripe_servers(cluster, "/file")[-1])
    if has_new_term:
        cluster.stop_node("mds0")
        cluster.start_node("mds0")
    client.write_file("/file", data)
    assert client.read_file("/file") == data


def test_file_leaves_stopped_mirrors_after_an_aborted_transaction(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout="20s"))
    failing_client = cluster.start_client(
        "failing", cluster.write_client_config(operation_timeout="2s"))
    with pytest.raises(ClientError) as failure:
        with failing_client.open_file("/file", "w", striping={"stripe_count": 1}) as file:
            cluster.kill_nodes(*list_stripe_servers(cluster, "/file")[0])
            file.write(0, b"lost")
    assert failure.value.errno == errno.ETIMEDOUT
    wait_until(lambda: cluster.run_json_command("layout", "/file")["stripes"][0]["version"] > 0,
               "the stripe has an abort record")
    client.write_file("/file", b"saved")
    assert client.read_file("/file") == b"saved"

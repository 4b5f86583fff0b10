"""An active metadata server that reaches etcd, but not the rest of the cluster."""

from collections.abc import Callable

import pytest

from support.client import ClientError
from support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=ClientError,
                   reason="only the loss of etcd ends the term of a metadata server")
def test_standby_replaces_a_server_that_reaches_only_etcd(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    client = cluster.start_client("client0", cluster.write_client_config(operation_timeout="40s"))
    client.write_file("/file", b"old")
    active = cluster.get_active_metadata_server()
    with cluster.firewall.partition([active], ["client0", *cluster.list_nodes("ds")]):
        client.write_file("/file", b"new")
        assert client.read_file("/file") == b"new"

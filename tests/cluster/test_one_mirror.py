"""A file that was created with one mirror."""

import pytest

from support.client import ClientError
from support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=ClientError, reason="the only replica is on the lost disk")
def test_file_with_one_mirror_survives_the_loss_of_a_disk(cluster: Cluster) -> None:
    """Any answer but the content or an error is an unexpected failure."""
    cluster.run_command("mkdir", "/scratch", "--mirrors=1", "--stripe-count=1")
    cluster.start_client().write_file("/scratch/file", b"saved")
    for node in cluster.list_nodes("ds"):
        if cluster.has_bytes_on_disk(node, b"saved"):
            cluster.kill_nodes(node)
            cluster.wipe_disk(node)
            cluster.start_node(node)
    assert cluster.start_client().read_file("/scratch/file") == b"saved"

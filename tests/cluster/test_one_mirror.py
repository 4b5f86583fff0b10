"""A file has one mirror only if that is its setting."""

import concurrent.futures
import errno
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers
from support.client import ClientError
from support.cluster import Cluster


def test_lost_disk_affects_only_files_that_are_set_to_one_mirror(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("mkdir", "/scratch", "--mirrors=1", "--stripe-count=1")
    writer = cluster.start_client()
    for path in ("/scratch/file", "/file"):
        writer.write_file(path, b"saved")
    (node,), = list_stripe_servers(cluster, "/scratch/file")
    cluster.wipe_disk(node)
    cluster.start_node(node)
    reader = cluster.start_client()
    assert reader.read_file("/file") == b"saved"
    with pytest.raises(ClientError) as failure:
        reader.read_file("/scratch/file")
    assert failure.value.errno == errno.EIO


def test_file_that_is_created_with_one_server_up_commits_only_with_two_mirrors(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.stop_node("ds1")
    file = cluster.start_client().open_file("/file", "w", striping={"stripe_count": 1})
    assert list_stripe_servers(cluster, "/file") == [["ds0"]]
    file.write(0, b"saved")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        commit = executor.submit(file.close)
        assert not concurrent.futures.wait([commit], timeout=3).done
        cluster.start_node("ds1")
        commit.result()
    cluster.wipe_disk("ds0")
    cluster.start_node("ds0")
    assert cluster.start_client().read_file("/file") == b"saved"

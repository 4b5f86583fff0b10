"""A write that follows a purge of the trash must get the freed bytes, also during grace."""

import os
from collections.abc import Callable

import pytest

from applications.test_deletions_during_grace import FILE_SIZE, LIMIT_BYTES
from support.cluster import Cluster
from support.loop_disk import has_loop_devices, limit_disk_sizes
from support.protocol import ManualSession, Protocol


@pytest.mark.parametrize("limit", ["quota", pytest.param("disk", marks=pytest.mark.skipif(
    not has_loop_devices(), reason="needs root and loop devices"))])
def test_write_after_a_purge_during_grace_gets_the_space(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest, limit: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="15s")
    if limit == "quota":
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", LIMIT_BYTES)
    else:
        limit_disk_sizes(cluster, LIMIT_BYTES, request.addfinalizer, "tmpfs")
    cluster.run_command("trash", "set", "/", "--retention", "7d")
    directory = cluster.mount().path
    (directory / "old").write_bytes(os.urandom(FILE_SIZE))
    ManualSession(Protocol(cluster.start_client()))  # It never reclaims, so grace takes a lease.
    cluster.kill_nodes("mds0")
    cluster.start_node("mds0")
    (directory / "old").unlink()
    cluster.run_command("trash", "purge", "/")
    (directory / "new").write_bytes(os.urandom(FILE_SIZE))

"""A write that follows a deletion must get the freed bytes, also around a metadata failover."""

import os
import threading
import time
from collections.abc import Callable

import pytest

from applications.machines import Machines
from cluster.workloads import MIB
from support.cluster import Cluster
from support.loop_disk import has_loop_devices, limit_disk_sizes

FILE_SIZE = 30 * MIB
LIMIT_BYTES = 52 * MIB


@pytest.mark.parametrize("faults", ["client", "failover", pytest.param(
    "client and failover", marks=pytest.mark.xfail(
        strict=True, raises=OSError, reason="grace retains the file for over 3 s"))])
@pytest.mark.parametrize("limit", ["quota", pytest.param("disk", marks=pytest.mark.skipif(
    not has_loop_devices(), reason="needs root and loop devices"))])
def test_write_after_a_deletion_during_grace_gets_the_space(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest, limit: str,
        faults: str) -> None:
    cluster = start_cluster(data_servers=2)
    if limit == "quota":
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", LIMIT_BYTES)
    else:
        limit_disk_sizes(cluster, LIMIT_BYTES, request.addfinalizer, "tmpfs")
    machines = Machines(cluster, 2)
    (machines.paths[0] / "old").write_bytes(os.urandom(FILE_SIZE))
    (machines.paths[1] / "unrelated").touch()
    time.sleep(0.5)
    if "client" in faults:
        machines.mounts[1].process.kill()
    if "failover" in faults:
        cluster.kill_nodes(cluster.get_active_metadata_server())
    (machines.paths[0] / "old").unlink()
    (machines.paths[0] / "new").write_bytes(os.urandom(FILE_SIZE))


@pytest.mark.parametrize("has_failover", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=False, raises=OSError, reason="a new term has no pending deletions"))])
def test_write_after_a_failover_waits_for_an_earlier_deletion(cluster: Cluster,
                                                              has_failover: bool) -> None:
    """The removed file is closed within the 3 s for which a call must wait."""
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", MIB)
    machines = Machines(cluster, 2)
    active_server = cluster.get_active_metadata_server()
    (machines.paths[0] / "old").write_bytes(os.urandom(MIB))
    close_timer = threading.Timer(2, os.close, [os.open(machines.paths[1] / "old", os.O_RDWR)])
    (machines.paths[0] / "old").unlink()
    close_timer.start()
    try:
        if has_failover:
            cluster.kill_nodes(active_server)
        (machines.paths[0] / "new").write_bytes(os.urandom(MIB))
    finally:
        close_timer.join()

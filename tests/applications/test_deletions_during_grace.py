"""A write that follows a deletion must get the freed bytes, also around a metadata failover."""

import errno
import os
import threading
import time
from collections.abc import Callable

import pytest

from applications.machines import Machines
from cluster.workloads import MIB
from support.cluster import Cluster
from support.loop_disk import has_loop_devices, limit_disk_sizes
from support.processes import wait_until

FILE_SIZE = 30 * MIB
LIMIT_BYTES = 52 * MIB


@pytest.mark.parametrize("faults", ["client", "failover", "client and failover"])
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


@pytest.mark.parametrize("has_failover", [False, True])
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


def test_write_after_a_second_failover_waits_for_a_retained_file(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=3)
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", MIB)
    machines = Machines(cluster, 2)
    (machines.paths[0] / "old").write_bytes(os.urandom(MIB))
    machines.mounts[1].process.kill()
    cluster.kill_nodes(cluster.get_active_metadata_server())
    (machines.paths[0] / "old").unlink()
    cluster.kill_nodes(cluster.get_active_metadata_server())
    (machines.paths[0] / "new").write_bytes(os.urandom(MIB))


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
def test_creation_on_full_servers_waits_for_a_deletion_during_grace(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    cluster = start_cluster(data_servers=2)
    limit_disk_sizes(cluster, LIMIT_BYTES, request.addfinalizer, "tmpfs")
    machines = Machines(cluster, 2)
    (machines.paths[0] / "old").write_bytes(os.urandom(FILE_SIZE))
    for node in cluster.list_nodes("ds"):
        path = cluster.get_disk_path(node)
        space = os.statvfs(path)
        (path / "filler").write_bytes(bytes(space.f_bavail * space.f_frsize - 64 * 1024))

    def is_creation_refused() -> bool:
        try:
            os.mknod(machines.paths[0] / f"probe-{time.monotonic_ns()}")
        except OSError as error:
            return error.errno == errno.ENOSPC
        return False

    wait_until(is_creation_refused, "the data servers are full")
    machines.mounts[1].process.kill()
    cluster.kill_nodes(cluster.get_active_metadata_server())
    (machines.paths[0] / "old").unlink()
    (machines.paths[0] / "new").write_bytes(os.urandom(MIB))


def test_removed_file_in_use_delays_a_write_only_until_after_grace(cluster: Cluster) -> None:
    """The refused write must not cost the earlier one of its handle."""
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", 2 * MIB)
    machines = Machines(cluster, 3)
    data = os.urandom(MIB // 2)
    (machines.paths[0] / "old").write_bytes(os.urandom(MIB))
    with open(machines.paths[1] / "old", "rb"), open(machines.paths[0] / "new", "wb", 0) as file:
        (machines.paths[0] / "old").unlink()
        file.write(data)
        machines.mounts[2].process.kill()
        cluster.kill_nodes(cluster.get_active_metadata_server())
        with pytest.raises(OSError) as failure:
            file.write(os.urandom(MIB))
        assert failure.value.errno == errno.EDQUOT
    assert (machines.paths[1] / "new").read_bytes() == data

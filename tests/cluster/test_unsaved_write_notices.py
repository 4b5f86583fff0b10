"""Relayed write notices on disks that are full or hang."""

import contextlib
import errno
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.test_write_notices import try_rename, wait_for_abort
from support.cluster import Cluster
from support.loop_disk import LoopDisk, cycle_power, has_loop_devices, limit_disk_sizes
from support.network import has_network_privileges
from support.processes import wait_until

RESERVE_NAME = "write-notices-reserve"


def fill_file_system(path: Path) -> None:
    with open(path, "wb", buffering=0) as file, pytest.raises(OSError) as failure:
        while True:
            file.write(bytes(1 << 20))
    if failure.value.errno != errno.ENOSPC:
        raise failure.value


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_relayed_notice_survives_a_restart_of_mirrors_with_full_disks(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
        is_disk_full: bool) -> None:
    if not has_network_privileges():
        pytest.skip("mounting a tmpfs needs root")
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="8s")
    limit_disk_sizes(cluster, 128 << 20, request.addfinalizer)
    wait_for_reserves(cluster)
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    names = cluster.list_nodes("ds")
    with contextlib.ExitStack() as stack:
        for name in names if is_disk_full else []:
            filler_path = cluster.get_disk_path(name) / "filler"
            fill_file_system(filler_path)
            stack.callback(filler_path.unlink)
        file.write(4, b"LOST")
        writer.process.kill()
        cluster.kill_nodes(*names)
    cluster.start_nodes(["mds0", *names])
    wait_for_abort(cluster)
    cluster.start_client().write_file("/new", b"head")
    assert not try_rename(cluster)


def test_failed_save_of_write_notices_is_logged_once(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    if not has_network_privileges():
        pytest.skip("mounting a tmpfs needs root")
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="8s")
    limit_disk_sizes(cluster, 128 << 20, request.addfinalizer)
    writer = cluster.start_client()
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    fill_file_system(cluster.get_disk_path("ds0") / "filler")
    file.write(4, b"data")
    warning = "cannot save 1 write notices"
    wait_until(lambda: warning in cluster.read_log("ds0"), "ds0 logs the failed save")
    time.sleep(1)  # The save is repeated meanwhile.
    writer.process.kill()
    assert cluster.read_log("ds0").count(warning) == 1
    assert warning not in cluster.read_log("ds1")


def fill_disks(cluster: Cluster) -> list[Path]:
    """Takes every free block, also those that ext4 refuses to a large write."""
    paths = [cluster.get_disk_path(name) / "filler" for name in cluster.list_nodes("ds")]
    for path in paths:
        fill_file_system(path)
        with open(path, "ab", buffering=0) as file, contextlib.suppress(OSError):
            os.fsync(file.fileno())
            while True:
                file.write(bytes(4096))
    return paths


def mount_loop_disks(cluster: Cluster, request: pytest.FixtureRequest) -> dict[str, LoopDisk]:
    disks = {}
    for name in cluster.list_nodes("ds"):
        cluster.wipe_disk(name)
        disks[name] = LoopDisk(
            cluster.directory / f"{name}.image", cluster.get_disk_path(name), 256 << 20)
        request.addfinalizer(disks[name].remove)
    cluster.start_nodes(list(disks))
    cluster.wait_until_healthy()
    return disks


def wait_for_reserves(cluster: Cluster) -> None:
    wait_until(lambda: all((cluster.get_disk_path(name) / RESERVE_NAME).exists()
                           for name in cluster.list_nodes("ds")), "each disk has a reserve")


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
@pytest.mark.parametrize("file_system", ["tmpfs", "ext4"])
@pytest.mark.parametrize("saved_count", [0, 1])
def test_consecutive_notices_survive_restarts_on_disks_that_stay_full(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
        file_system: str, saved_count: int) -> None:
    """The disks fill up after `saved_count` notices. Those with ext4 also lose power."""
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="12s")
    names, disks = cluster.list_nodes("ds"), {}
    if file_system == "ext4":
        disks = mount_loop_disks(cluster, request)
    else:
        limit_disk_sizes(cluster, 256 << 20, request.addfinalizer)
    wait_for_reserves(cluster)
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    paths = ["/first", "/second", "/new"]
    files = [writer.open_file(path, "w") for path in paths]
    cluster.kill_nodes("mds0")
    for file in files[:saved_count]:
        file.write(4, b"LOST")
    filler_paths = fill_disks(cluster)
    for file in files[saved_count:]:
        file.write(4, b"LOST")
    writer.process.kill()
    assert all("cannot save" in cluster.read_log(name) for name in names)
    cycle_power(cluster, disks)
    cluster.kill_nodes(*names)
    cluster.start_nodes(names)
    time.sleep(1)  # The servers load their notices, and cannot forward them.
    cluster.kill_nodes(*names)
    cluster.start_nodes(["mds0", *names])
    wait_for_abort(cluster)
    for filler_path in filler_paths:
        filler_path.unlink()
    cluster.wait_until_healthy()
    client = cluster.start_client()
    for path in paths:
        client.write_file(path, b"head")
        assert cluster.run_command("mv", path, "/state", check=False).returncode != 0
        client.write_file(path, b"tail", 4)
        cluster.run_command("mv", path, "/state")


def test_full_disk_without_a_reserve_opens_and_gets_one_later(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    if not has_network_privileges():
        pytest.skip("mounting a tmpfs needs root")
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    limit_disk_sizes(cluster, 128 << 20, request.addfinalizer)
    wait_for_reserves(cluster)
    cluster.start_client().write_file("/state", b"old")
    names = cluster.list_nodes("ds")
    cluster.kill_nodes(*names)
    for name in names:
        (cluster.get_disk_path(name) / RESERVE_NAME).unlink()
    filler_paths = fill_disks(cluster)
    cluster.start_nodes(names)
    assert cluster.start_client().read_file("/state") == b"old"
    for filler_path in filler_paths:
        filler_path.unlink()
    wait_for_reserves(cluster)


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a write returns although no mirror has saved its notice")
def test_relayed_notice_survives_a_restart_of_mirrors_with_hung_disks(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="8s")
    disks = mount_loop_disks(cluster, request)
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    with contextlib.ExitStack() as stack:
        for disk in disks.values():
            stack.enter_context(disk.freeze())
        file.write(4, b"LOST")
        writer.process.kill()
        # A process that waits for a frozen file system exits only after the thaw.
        for name in disks:
            os.kill(cluster.get_pid(name), signal.SIGKILL)
    cluster.kill_nodes(*disks)
    cluster.start_nodes(["mds0", *disks])
    wait_for_abort(cluster)
    cluster.start_client().write_file("/new", b"head")
    assert not try_rename(cluster)

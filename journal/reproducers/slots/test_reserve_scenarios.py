"""Scenarios for the notice reserve and for delayed space grants.

Copy this file to tests/cluster and run it with pytest, as root. LEASEFS_BINARY selects the build
under test, and LEASEFS_PREVIOUS_BINARY a build without the reserve.
"""

import contextlib
import errno
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster.restores import list_stripe_servers
from cluster.test_unsaved_write_notices import RESERVE_NAME, fill_disks, wait_for_reserves
from cluster.test_write_notices import try_rename, wait_for_abort
from support.client import ClientError
from support.cluster import Cluster
from support.loop_disk import limit_disk_sizes

MIB = 1 << 20
StartCluster = Callable[..., Cluster]


@pytest.mark.parametrize("sizes,mirror_count,fault", [
    ((48, 48, 48, 48), 2, "none"), ((32, 32, 96, 96, 64), 2, "none"), ((32, 64, 96), 1, "none"),
    ((64, 64, 64, 64, 64), 2, "filler"), ((64, 64, 64, 64), 1, "filler"),
    ((32, 48, 64, 64, 96), 2, "restart"), ((32, 48, 64), 1, "restart")])
def test_writes_to_a_full_cluster_end_with_enospc(
        start_cluster: StartCluster, request: pytest.FixtureRequest, sizes: tuple[int, ...],
        mirror_count: int, fault: str) -> None:
    cluster = start_cluster(data_servers=len(sizes), metadata_servers=1, mirrors=mirror_count)
    limit_disk_sizes(cluster, 0, request.addfinalizer, sizes_by_node={
        f"ds{index}": size * MIB for index, size in enumerate(sizes)})
    config_path = cluster.write_client_config(operation_timeout="40s")
    data = os.urandom(MIB)

    def fill_file(index: int) -> tuple[int, int, float]:
        client = cluster.start_client(f"writer{index}", config_path)
        file = client.open_file(f"/file{index}", "w", striping={"stripe_count": 1 + index // 2})
        size = 0
        while True:
            start_time = time.monotonic()
            try:
                file.write(size, data)
            except ClientError as error:
                duration = time.monotonic() - start_time
                file.close()
                assert client.read_file(f"/file{index}") == data * (size // MIB)
                return error.errno, size // MIB, round(duration, 1)
            size += MIB
            if size % (4 * MIB) == 0:
                file.sync()
            if index == 0 and size == 12 * MIB and fault == "filler":
                for node in cluster.list_nodes("ds")[:2]:
                    path = cluster.get_disk_path(node)
                    status = os.statvfs(path)
                    (path / "filler").write_bytes(bytes(status.f_bavail * status.f_bsize * 3 // 4))
            if index == 0 and size == 12 * MIB and fault == "restart":
                cluster.kill_nodes("ds1")
                cluster.start_node("ds1")

    with ThreadPoolExecutor(3) as pool:
        results = list(pool.map(fill_file, range(3)))
    print("RESULT", sizes, mirror_count, fault, results)
    assert all(code == errno.ENOSPC and duration < 20 for code, _, duration in results)


@pytest.mark.parametrize("variant", [
    "upgrade", "downgrade_and_upgrade", "garbage", "truncated", "directory", "replaced_disk"])
def test_notice_survives_on_full_disks(
        start_cluster: StartCluster, request: pytest.FixtureRequest, variant: str) -> None:
    """The reserve of a variant is unusual before the outage. With "directory", no disk is full."""
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="8s")
    names, binary = cluster.list_nodes("ds"), cluster.binary
    previous_binary = Path(os.environ["LEASEFS_PREVIOUS_BINARY"])

    def restart_servers(selected_binary: Path) -> None:
        cluster.binary = selected_binary
        for name in names:
            cluster.stop_node(name)
            cluster.start_node(name)
            cluster.wait_until_healthy()
            assert Path(f"/proc/{cluster.get_pid(name)}/exe").samefile(selected_binary)

    if variant == "upgrade":
        cluster.binary = previous_binary
    limit_disk_sizes(cluster, 128 * MIB, request.addfinalizer)
    cluster.start_client().write_file("/state", b"old")
    if variant != "upgrade":
        wait_for_reserves(cluster)
    if variant == "downgrade_and_upgrade":
        restart_servers(previous_binary)
        assert cluster.start_client().read_file("/state") == b"old"
    for name in names:
        path = cluster.get_disk_path(name) / RESERVE_NAME
        if variant == "garbage":
            path.write_bytes(random.randbytes(128 << 10))
        elif variant == "truncated":
            os.truncate(path, 5000)
        elif variant == "directory":
            path.unlink()
            path.mkdir()
        elif variant == "replaced_disk":
            for entry in path.parent.iterdir():
                entry.unlink(missing_ok=True)
            time.sleep(6)
            cluster.wait_until_healthy()
    if variant != "replaced_disk":
        restart_servers(binary)
    wait_for_reserves(cluster)
    writer = cluster.start_client("writer")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    filler_paths = [] if variant == "directory" else fill_disks(cluster)
    file.write(4, b"LOST")
    writer.process.kill()
    cluster.kill_nodes(*names)
    cluster.start_nodes(["mds0", *names])
    wait_for_abort(cluster)
    for filler_path in filler_paths:
        filler_path.unlink()
    cluster.wait_until_healthy()
    cluster.start_client().write_file("/new", b"head")
    assert not try_rename(cluster)


@pytest.mark.parametrize("run_index", range(12))
def test_measure_the_delay_of_the_reserve(
        start_cluster: StartCluster, request: pytest.FixtureRequest, run_index: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    limit_disk_sizes(cluster, 128 * MIB, request.addfinalizer)
    start_time = time.time()
    wait_for_reserves(cluster)
    print("RESULT reserve created after wait_until_healthy(), in s:", [
        round((cluster.get_disk_path(name) / RESERVE_NAME).stat().st_ctime - start_time, 3)
        for name in cluster.list_nodes("ds")])


@pytest.mark.parametrize("mirror_count", [1, 2])
@pytest.mark.parametrize("fault", ["none", "partition", "full_targets"])
@pytest.mark.parametrize("timeout,uncommitted_count", [("20s", 0), ("4s", 2)])
def test_write_while_a_stripe_leaves_full_disks(
        start_cluster: StartCluster, request: pytest.FixtureRequest, mirror_count: int,
        fault: str, timeout: str, uncommitted_count: int) -> None:
    """Prints the outcomes for a comparison of builds. A fault keeps the copy from finishing."""
    cluster = start_cluster(data_servers=2 * mirror_count, metadata_servers=1,
                            mirrors=mirror_count, is_partitionable=fault == "partition")
    limit_disk_sizes(cluster, 256 * MIB, request.addfinalizer)
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout=timeout))
    file = client.open_file("/file", "w", striping={"stripe_count": 1})
    data, size = os.urandom(MIB), 40 * MIB
    file.write(0, data * 40)
    file.sync()
    file.write(0, data * uncommitted_count)
    sources = list_stripe_servers(cluster, "/file")[0]
    targets = [name for name in cluster.list_nodes("ds") if name not in sources]

    def fill_disk(name: str, free_bytes: int) -> None:
        status = os.statvfs(cluster.get_disk_path(name))
        with open(cluster.get_disk_path(name) / "filler", "wb") as filler:
            # ENOSPC here means that a copy to the disk began after statvfs(); repeat the run.
            os.posix_fallocate(filler.fileno(), 0, status.f_bavail * status.f_bsize - free_bytes)

    outcomes = []
    with contextlib.ExitStack() as stack:
        if fault == "partition":
            stack.enter_context(cluster.firewall.partition(sources, targets))
        for name in sources:
            fill_disk(name, 5 * MIB)
        if fault == "full_targets":
            for name in targets:
                fill_disk(name, 30 * MIB)
        time.sleep(2.5)
        for operation in ("write", "sync"):
            start_time, outcome = time.monotonic(), "ok"
            try:
                while operation == "write" and size < 60 * MIB:
                    file.write(size, data)
                    size += MIB
                if operation == "sync":
                    file.sync()
            except ClientError as error:
                outcome = f"{error.errno} {error}"
            outcomes.append((operation, size // MIB, round(time.monotonic() - start_time), outcome))
    print("RESULT", mirror_count, fault, timeout, outcomes)
    assert cluster.start_client().read_file("/file")[:40 * MIB] == data * 40

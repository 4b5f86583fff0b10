"""Commits and repairs while a lost replica has no target with enough space."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import test_move_estimates
from cluster.test_move_estimates import MountDisks
from cluster.test_operator_procedures import StartCluster
from cluster.test_several_disks import wait_for_disk
from cluster.workloads import MIB
from support.client import ClientError
from support.metrics import fetch_metrics
from support.users import needs_root

mount_disks = test_move_estimates.mount_disks
pytestmark = needs_root

OPERATION_TIMEOUT_SECONDS = 8


@contextlib.contextmanager
def detach_disk(path: Path) -> Iterator[None]:
    """Within the context, the file system at `path` is not mounted there. It keeps its files."""
    bind_path = path.with_name("detached")
    bind_path.mkdir()
    subprocess.run(["mount", "--bind", path, bind_path], check=True)
    subprocess.run(["umount", "--lazy", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["mount", "--bind", bind_path, path], check=True)
        subprocess.run(["umount", "--lazy", bind_path], check=True)


@pytest.mark.parametrize("outage_seconds", [0, 12])
def test_background_commit_waits_for_a_failed_disk(
        start_cluster: StartCluster, mount_disks: MountDisks, outage_seconds: int) -> None:
    """No call of the application is pending during `outage_seconds`, so none can time out."""
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    disk_path = mount_disks(cluster, "ds0", [256, 32])[0]
    mount = cluster.mount(config_path=cluster.write_client_config(
        operation_timeout=f"{OPERATION_TIMEOUT_SECONDS}s"))
    data, records = os.urandom(80 * MIB), b""
    (mount.path / "file").write_bytes(data)
    # A descriptor in this process would be flushed by each subprocess.
    writer = cluster.start_process(["dd", f"of={mount.path}/file", "bs=1M", "conv=notrunc,fsync"],
                                   "writer", stdin=subprocess.PIPE, bufsize=0)
    with detach_disk(disk_path):
        # The writes postpone the background commit until the failure is detected.
        while "has failed, with" not in cluster.read_log("ds0"):
            writer.stdin.write(b"record")
            records += b"record"
            time.sleep(0.1)
        time.sleep(outage_seconds)
    writer.stdin.close()
    assert writer.wait(60) == 0, cluster.get_client_log_path("writer").read_text()
    assert cluster.start_client().read_file("/file") == records + data[len(records):]


@pytest.mark.parametrize("file_count", [10, 14, 17, 20])
def test_replacement_of_a_failed_disk_restores_redundancy(
        start_cluster: StartCluster, mount_disks: MountDisks, file_count: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, repair_delay="2s")
    disk_path = mount_disks(cluster, "ds0", [128, 128])[0]
    client = cluster.start_client()
    contents = {f"/file{index}": os.urandom(10 * MIB) for index in range(file_count)}
    for path, data in contents.items():
        client.write_file(path, data)
    subprocess.run(["umount", "--lazy", disk_path], check=True)
    try:
        wait_for_disk(cluster, "ds0", 0, lambda disk: disk["state"] == "failed", "disk 0 fails")
        time.sleep(3)
    finally:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", disk_path], check=True)
    wait_for_disk(cluster, "ds0", 0, lambda disk: disk["state"] == "up", "disk 0 is in use")
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0,
                            "degraded_stripe_count is 0", timeout=15)
    cluster.kill_nodes("ds1")
    cluster.wait_for_server_state("ds1", "down")
    reader = cluster.start_client()
    for path, data in contents.items():
        assert reader.read_file(path) == data, path


def test_commit_without_enough_failure_domains_is_retried_with_a_delay(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.kill_nodes("ds1")
    cluster.wait_for_server_state("ds1", "down")
    client = cluster.start_client(config_path=cluster.write_client_config(
        operation_timeout=f"{OPERATION_TIMEOUT_SECONDS}s"))
    file = client.open_file("/file", "w")
    file.write(0, b"data")
    cluster.run_command("drain", "ds1")
    with pytest.raises(ClientError, match="2 mirrors need 2 failure domains"):
        file.sync()
    metrics = fetch_metrics(cluster, "mds0")
    assert metrics["leasefs_metadata_request_duration_seconds_count"] < 500

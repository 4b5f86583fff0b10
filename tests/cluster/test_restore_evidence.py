"""What a restore derives from the replicas: marks, times and the availability of data."""

import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn,
                              stop_data_servers, take_backup, wait_until_fsck_passes)
from cluster.workloads import MIB
from support.cluster import Cluster
from support.kernel import HAS_SHARED_MAPPINGS
from support.processes import wait_until

StartCluster = Callable[..., Cluster]

# Pauses the mount argv[2] while it has an unsent write to the file argv[1].
WRITER_SCRIPT = """
import os, signal, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
input("opened\\n")
os.pwrite(descriptor, b"h" * 4096, 0)
os.pwrite(descriptor, b"t" * 4096, 8192)
os.fsync(descriptor)
input("committed\\n")
os.pwrite(descriptor, b"m" * 4096, 4096)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
input("paused\\n")
os.close(descriptor)
"""

# Fills the file argv[1] through a shared mapping.
MAPPING_SCRIPT = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:] = b"m" * len(mapping)
mapping.flush()
"""


def restore_cluster(cluster: Cluster, backup_path: Path, restore_number: int = 1) -> None:
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path, "--number", restore_number)
    start_in_turn(cluster, cluster.list_nodes("ds"))


def assert_copy_has_no_zeros(cluster: Cluster) -> None:
    result = cluster.run_command("get", "/file", "-", check=False)
    zero_count = result.stdout.count("\0") if result.returncode == 0 else 0
    assert zero_count == 0


@pytest.mark.parametrize("are_mirrors_late", [False, True])
def test_inventory_keeps_the_mark_of_a_mount(
        start_cluster: StartCluster, are_mirrors_late: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="")
    mount = cluster.mount()
    writer = cluster.start_process(
        [sys.executable, "-c", WRITER_SCRIPT, mount.path / "file", mount.process.pid], "writer",
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    writer.stdout.readline()
    backup_path = take_backup(cluster)
    writer.stdin.write(b"\n")
    writer.stdout.readline()
    wait_until_fsck_passes(cluster)
    late_nodes = list_stripe_servers(cluster, "/file")[0] if are_mirrors_late else []
    writer.stdin.write(b"\n")
    writer.stdout.readline()
    cluster.kill_nodes("mds0")
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, set(cluster.list_nodes("ds")) - set(late_nodes))
    mount.process.send_signal(signal.SIGCONT)
    writer.communicate(b"\n", timeout=120)
    wait_until(lambda: cluster.run_json_command("stat", "/file")["is_incomplete"],
               "the mount has marked /file")
    start_in_turn(cluster, late_nodes)
    assert_copy_has_no_zeros(cluster)


@pytest.mark.parametrize("restore_count", [1, 2])
def test_repeated_restore_keeps_the_mark_of_a_lost_stripe(
        start_cluster: StartCluster, restore_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"", striping={"stripe_count": 2, "stripe_unit": MIB})
    backup_path = take_backup(cluster)
    client.write_file("/file", b"x" * 2 * MIB)
    client.disconnect()
    wait_until_fsck_passes(cluster)
    lost_nodes = list_stripe_servers(cluster, "/file")[0]
    cluster.kill_nodes("mds0")
    for node in lost_nodes:
        cluster.wipe_disk(node)
    for index in range(restore_count):
        restore_cluster(cluster, backup_path, restore_number=index + 1)
        assert_copy_has_no_zeros(cluster)


@pytest.mark.parametrize("mirror_count", [2, 1])
def test_restore_after_a_disk_replacement_returns_no_zeros(
        start_cluster: StartCluster, mirror_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"", striping={"stripe_count": 2, "mirror_count": mirror_count})
    backup_path = take_backup(cluster)
    client.write_file("/file", b"x" * 2 * MIB)
    client.disconnect()
    wait_until_fsck_passes(cluster)
    node = list_stripe_servers(cluster, "/file")[0][0]
    cluster.wipe_disk(node)
    start_in_turn(cluster, [node])
    restore_cluster(cluster, backup_path)
    assert_copy_has_no_zeros(cluster)


@pytest.mark.parametrize("is_backup_current", [True, False])
def test_restore_keeps_the_order_of_modification_times(
        start_cluster: StartCluster, is_backup_current: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/odd", b"1")
    client.write_file("/even", b"2")
    client.write_file("/odd", b"3")
    backup_path = take_backup(cluster)
    client.write_file("/even", b"4")
    client.write_file("/odd", b"5")
    client.disconnect()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, take_backup(cluster) if is_backup_current else backup_path)
    client = cluster.start_client()
    even_time, odd_time = (client.get_attributes(path)["modify_time_ns"]
                           for path in ("/even", "/odd"))
    assert even_time <= odd_time


@pytest.mark.parametrize("has_stale_replica", [False, True])
def test_fsck_ignores_a_stale_replica_with_untrimmed_records(
        start_cluster: StartCluster, has_stale_replica: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"older", striping={"stripe_count": 1})
    wait_until_fsck_passes(cluster)
    if has_stale_replica:
        cluster.stop_node(list_stripe_servers(cluster, "/file")[0][0])
    client.write_file("/file", b"newer")
    cluster.kill_nodes("mds0")  # It trims no record before the backup.
    backup_path = take_backup(cluster)
    cluster.start_node("mds0")
    client.remove_file("/file")
    client.disconnect()
    cluster.wait_until_healthy()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    [problem] = cluster.run_json_command("fsck", check=False)["problems"]
    assert "no data server has its data" in problem["description"]


@pytest.mark.skipif(not HAS_SHARED_MAPPINGS, reason="shared mappings need Linux 6.6")
@pytest.mark.parametrize("is_backup_current", [True, False])
def test_restore_keeps_the_mark_of_lost_stores(
        start_cluster: StartCluster, is_backup_current: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    for offset in (0, 4 * MIB):
        client.write_file("/file", b"o" * 4096, offset)
    client.disconnect()
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "16K")
    backup_path = take_backup(cluster)
    mount = cluster.mount()
    subprocess.run([sys.executable, "-c", MAPPING_SCRIPT, mount.path / "file"])
    mount.unmount()
    wait_until(lambda: cluster.run_json_command("stat", "/file")["is_incomplete"],
               "the mount has marked /file")
    time.sleep(2)  # Any abort record is appended.
    restore_cluster(cluster, take_backup(cluster) if is_backup_current else backup_path)
    assert_copy_has_no_zeros(cluster)

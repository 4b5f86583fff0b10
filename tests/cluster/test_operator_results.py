"""`status`, `drain --wait` and `rebalance --wait` report success, and failure, only if true."""

import time
from collections.abc import Callable

from cluster.test_operator_procedures import start_data_servers
from cluster.workloads import MIB, ExpectedFiles
from support.cluster import Cluster, get_server_status

StartCluster = Callable[..., Cluster]


def wait_for_replicas(cluster: Cluster, node: str, min_count: int = 1) -> None:
    cluster.wait_for_status(
        lambda status: get_server_status(status, node)["replica_count"] >= min_count,
        f"{node} has {min_count} replicas")


def assert_wait_fails(cluster: Cluster, *command: str, expected_reason: str) -> None:
    result = cluster.run_command(*command, "--wait", "--rate=0", check=False, timeout=60)
    assert result.returncode != 0 and expected_reason in result.stderr, result.stderr


def test_disks_are_removed_in_turn_under_wide_open_files(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, data_dir=["data", "second"])
    client = cluster.start_client()
    files = [client.open_file(f"/file{index}", "w", striping={"stripe_count": 4096})
             for index in range(4)]
    for file in files:
        for offset in range(0, 64 * MIB, MIB):
            file.write(offset, b"x" * MIB)
    time.sleep(3)  # The client sends its batches, and frees them.
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, data_dir=["data"])  # Waits until no stripe is degraded.
    for index, file in enumerate(files):
        file.close()
        assert cluster.run_command("get", f"/file{index}", "-").stdout.count("x") == 64 * MIB


def test_drain_of_a_server_with_a_failed_disk_waits_for_writers(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, move_delay="10s")
    cluster.reconfigure_node("ds0", data_dir=["data", "second"])
    (cluster.directory / "ds0/second/1-0.log").touch()  # Otherwise it counts as a new disk.
    (cluster.directory / "ds0/second/identity").unlink()
    cluster.wait_for_status(
        lambda status: get_server_status(status, "ds0")["problem"] == "one of its disks has failed",
        "a disk of ds0 has failed", timeout=20)
    with cluster.start_client().open_file("/file", "w", striping={"stripe_count": 12}) as file:
        file.write(0, b"record")
        cluster.run_command("drain", "ds0", "--wait")


def test_drain_fails_if_a_failed_disk_has_the_only_replica(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, mirrors=1)
    cluster.reconfigure_node("ds0", data_dir=["data", "second"])
    ExpectedFiles(cluster).write_files(count=6, size=8 * MIB)
    (cluster.directory / "ds0/second/identity").unlink()
    cluster.wait_for_status(
        lambda status: get_server_status(status, "ds0")["problem"] == "one of its disks has failed",
        "a disk of ds0 has failed", timeout=20)
    assert_wait_fails(cluster, "drain", "ds0", expected_reason="one of its disks has failed")


def test_drain_fails_if_the_only_replica_is_down(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, mirrors=1)
    ExpectedFiles(cluster).write_files(count=2, size=8 * MIB)
    cluster.kill_nodes("ds0")
    assert_wait_fails(cluster, "drain", "ds0", expected_reason="cannot proceed")
    cluster.start_node("ds0")
    cluster.wait_for_server_state("ds0", "drained")


def test_drain_names_a_target_in_maintenance(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, repair_delay="1s")
    ExpectedFiles(cluster).write_files(count=6, size=8 * MIB)
    start_data_servers(cluster, "ds2", "ds3")
    cluster.run_command("maintenance", "ds3", "--duration=1h")
    cluster.run_command("drain", "ds0", "--rate=2M")
    wait_for_replicas(cluster, "ds3")
    cluster.stop_node("ds3")
    assert_wait_fails(cluster, "drain", "ds0", expected_reason="ds3, which is in maintenance")
    start_data_servers(cluster, "ds3")
    cluster.run_command("drain", "ds0", "--wait")


def test_rebalance_names_a_mirror_in_maintenance(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    ExpectedFiles(cluster).write_files(count=6, size=8 * MIB)
    start_data_servers(cluster, "ds2", "ds3")
    cluster.run_command("maintenance", "ds1", "--duration=1h")
    cluster.run_command("rebalance", "--rate=1M")
    wait_for_replicas(cluster, "ds3")
    cluster.stop_node("ds1")
    assert_wait_fails(cluster, "rebalance", expected_reason="ds1")
    start_data_servers(cluster, "ds1")
    cluster.wait_for_status(lambda status: not status["is_rebalancing"], "the rebalance has ended")


def test_rebalance_outlasts_a_reboot_of_the_new_server(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1, repair_delay="1s")
    ExpectedFiles(cluster).write_files(count=6, size=8 * MIB)
    start_data_servers(cluster, "ds4")
    cluster.run_command("rebalance", "--rate=1M")
    wait_for_replicas(cluster, "ds4")
    cluster.kill_nodes("ds4")
    assert_wait_fails(cluster, "rebalance", expected_reason="ds4")
    start_data_servers(cluster, "ds4")
    wait_for_replicas(cluster, "ds4", min_count=3)
    cluster.wait_for_status(lambda status: not status["is_rebalancing"], "the rebalance has ended")


def test_rebalance_ends_once_a_lost_server_is_drained(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, repair_delay="1s")
    ExpectedFiles(cluster).write_files(count=2, size=8 * MIB)
    cluster.kill_nodes("ds2")
    assert_wait_fails(cluster, "rebalance", expected_reason="ds2")
    cluster.run_command("drain", "ds2", "--wait")
    cluster.run_command("rebalance", "--wait")

"""Data servers are replaced, restarted, misnamed, serviced and removed as the manual says."""

import shutil
import time

import pytest

from cluster.workloads import MIB, ExpectedFiles, generate_bytes
from support.cluster import get_server_status
from support.loop_disk import LoopDisk, has_loop_devices
from support.network import enter_private_network, has_network_privileges
from support.protocol import Protocol
from support.rate_limited_cluster import RateLimitedCluster


def test_disks_replaced_in_turn_lose_nothing(start_cluster):
    cluster = start_cluster(metadata_servers=2)
    files = ExpectedFiles(cluster).write_files(count=2)
    client = cluster.start_client()
    for index in range(200):
        data = generate_bytes(100)
        client.write_file(f"/small{index}", data)
        files.record_write(f"/small{index}", 0, data)
    for node in cluster.list_nodes("ds"):
        cluster.wipe_disk(node)
        cluster.start_node(node)
        if node == "ds1":
            cluster.kill_nodes(cluster.get_active_metadata_server())
        cluster.wait_for_status(
            lambda status: status["degraded_stripe_count"] == 0
            and get_server_status(status, node)["state"] == "up", f"{node} has its replicas")
    files.verify_files()


@pytest.fixture
def slow_cluster(work_directory):
    """Has 3 data servers with links of 4 MiB/s."""
    if not has_network_privileges():
        pytest.skip("rate limits need root and network namespaces")
    with enter_private_network():
        cluster = RateLimitedCluster(work_directory / "cluster", 3, 4 * MIB, metadata_servers=1)
        try:
            cluster.start_all_nodes()
            yield cluster
        finally:
            cluster.shut_down()


@pytest.mark.parametrize("does_return", [True, False])
def test_commit_survives_a_failed_mirror_of_a_large_open_file(slow_cluster, does_return):
    """A full copy takes 12 s, which is above the client's operation_timeout."""
    cluster, data = slow_cluster, generate_bytes(48 * MIB)
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="6s"))
    with client.open_file("/file", "w", striping={"stripe_count": 1}) as file:
        for offset in range(0, len(data), MIB):
            file.write(offset, data[offset:offset + MIB])
        file.sync()
        mirror = Protocol(client).describe_placement("/file")[0][0]["name"]
        cluster.kill_nodes(mirror)
        file.write(len(data), b"tail")
        cluster.wait_for_status(lambda status: status["syncing_replica_count"] > 0, "a copy starts")
        if does_return:
            cluster.start_node(mirror)
    status = cluster.wait_for_status(lambda status: status["syncing_replica_count"] == 0,
                                     "the copy has ended")
    assert get_server_status(status, mirror)["replica_count"] == does_return
    assert client.open_file("/file").read(len(data) - MIB, 2 * MIB) == data[-MIB:] + b"tail"


def test_second_server_with_one_name_exits_with_the_cause(cluster):
    files = ExpectedFiles(cluster).write_files(count=1)
    config = cluster.read_node_config("ds0")
    host = config["listen_address"].rpartition(":")[0]
    result = cluster.run_command(
        "data-server", "--name=ds0", f"--listen-address={host}:0",
        "--data-dir", cluster.directory / "second-disk",
        "--key-file", cluster.directory / "server.key",
        "--metadata-servers", *config["metadata_servers"], check=False, timeout=60)
    assert result.returncode != 0
    assert f"ds0 belongs to the data server that runs at {config['listen_address']}" in (
        result.stderr)
    assert get_server_status(cluster.get_status(), "ds0")["address"] == config["listen_address"]
    files.verify_files()


def test_removed_server_is_forgotten_and_may_join_again(start_cluster):
    cluster = start_cluster(lease="3s")
    files = ExpectedFiles(cluster).write_files(count=2)
    assert "not drained" in cluster.run_command("remove", "ds1", check=False).stderr
    cluster.run_command("drain", "ds1", "--wait")
    cluster.stop_node("ds1")
    cluster.run_command("remove", "ds1")
    cluster.kill_nodes(cluster.get_active_metadata_server())
    assert get_server_status(cluster.wait_until_healthy(), "ds1") == {}
    files.verify_files()
    cluster.start_node("ds1")
    cluster.wait_for_server_state("ds1", "up")


def test_maintenance_postpones_the_repair_until_it_ends(start_cluster):
    cluster = start_cluster(repair_delay="100ms")
    files = ExpectedFiles(cluster).write_files(count=2)
    cluster.run_command("maintenance", "ds1", "--duration", "1h")
    server = get_server_status(cluster.get_status(), "ds1")
    assert 3000 < server["maintenance_s"] <= 3600 and server["replica_count"] > 0
    cluster.kill_nodes("ds1")
    time.sleep(3)
    # The status also counts the stripes of a disk that is too busy to be verified within 0.5 s.
    status = cluster.wait_for_status(
        lambda status: status["degraded_stripe_count"] == server["replica_count"],
        "exactly the stripes of ds1 are degraded")
    assert status["syncing_replica_count"] == 0
    cluster.run_command("maintenance", "ds1", "--duration", "0s")
    files.verify_without_each_server()


def test_more_mirrors_than_failure_domains_fail_with_the_cause(start_cluster, work_directory):
    cluster = start_cluster(data_servers=1, metadata_servers=1, mirrors=1)
    ExpectedFiles(cluster).write_files(count=1).verify_files()
    result = cluster.run_command("cluster", "up", "--dir", work_directory / "refused",
                                 "--data-servers=1", check=False)
    assert result.returncode != 0 and "--mirrors 1" in result.stderr
    assert not (work_directory / "refused").exists()
    result = cluster.run_command("put", "--mirrors=2", cluster.config_path, "/file", check=False)
    assert result.returncode != 0 and "2 mirrors need 2 failure domains" in result.stderr


def test_existing_file_with_more_mirrors_than_failure_domains_is_refused(start_cluster):
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    cluster.kill_nodes("ds2")
    cluster.wait_for_server_state("ds2", "down")
    cluster.run_command("put", "--mirrors=3", "-", "/file", input="")
    cluster.run_command("drain", "ds2")
    with pytest.raises(OSError, match="No space"):
        (cluster.mount().path / "file").open("wb")
    assert "3 mirrors need 3 failure domains" in cluster.get_client_log_path("mount0").read_text()


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
def test_drain_without_room_leaves_the_other_disks_writable(start_cluster, request):
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    nodes = cluster.list_nodes("ds")
    for node in nodes:
        cluster.wipe_disk(node)
        disk = LoopDisk(cluster.directory / f"{node}.image", cluster.get_disk_path(node), 256 * MIB)
        request.addfinalizer(disk.remove)
    cluster.start_all_nodes()
    # Two disks cannot hold two mirrors of this.
    files = ExpectedFiles(cluster).write_files(count=25, size=9 * MIB)
    result = cluster.run_command("drain", "ds0", "--wait", check=False)
    assert result.returncode != 0 and "room" in result.stderr
    for node in nodes:
        assert shutil.disk_usage(cluster.get_disk_path(node)).free > 20 * MIB
    files.write_range("/new", 0, 4 * MIB)
    files.verify_files()


def test_restart_with_a_wide_written_file_causes_no_series_of_failovers(start_cluster):
    """Each of the server's 2,048 replicas becomes syncing, and then in sync again."""
    cluster = start_cluster(data_servers=4)
    data = generate_bytes(8 * MIB)
    client = cluster.start_client()
    with client.open_file("/file", "w", striping={"stripe_count": 4096}) as file:
        file.write(0, data)
        # A loaded machine can cause a single failover.
        max_term = cluster.get_status()["term"] + 2
        for node in ("ds0", "ds1"):
            cluster.stop_node(node)
            cluster.start_node(node)
            status = cluster.wait_for_status(
                lambda status: status["term"] > max_term or (
                    get_server_status(status, node)["state"] == "up"
                    and status["degraded_stripe_count"] == 0), f"{node} is a mirror again")
            assert status["term"] <= max_term
    assert client.read_file("/file") == data

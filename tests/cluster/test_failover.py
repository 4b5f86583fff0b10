"""The metadata server or its journal fails."""

import concurrent.futures
import random
import signal
import threading
import time

import pytest

from cluster.workloads import (MIB, Checkpoint, ExpectedFiles, assert_same_bytes, expect_error,
                               generate_bytes, run_benchmark, scale_count)
from support import failures
from support.client import ErrorCode, make_location
from support.processes import pause_process, stop_process, wait_until
from support.protocol import ManualSession, Protocol


def fail_over(cluster):
    node = cluster.get_active_metadata_server()
    cluster.kill_nodes(node)
    cluster.get_active_metadata_server()
    cluster.start_node(node)


def open_idle_handles(cluster, client_count):
    """Each client opens the same 250 files, and gets one layout of each."""
    def open_handles(client):
        return [client.open_file(f"/idle{index}", "w") for index in range(250)]

    clients = [cluster.start_client("client-holder") for _ in range(client_count)]
    with concurrent.futures.ThreadPoolExecutor(client_count) as pool:
        return [handle for handles in pool.map(open_handles, clients) for handle in handles]


def test_failover_with_many_layouts_is_verified(start_cluster, is_soak):
    cluster = start_cluster(data_servers=8)
    node = cluster.get_active_metadata_server()
    run_benchmark(cluster, "failover", "--dir", cluster.directory,
                  f"--clients={scale_count(4000, is_soak)}",
                  f"--layouts={scale_count(50000, is_soak)}")
    cluster.expect_exit(node)


def test_failover_with_ten_times_the_layouts_needs_one_takeover(start_cluster, is_soak):
    if not is_soak:
        pytest.skip("opens and closes 500,000 layouts; runs with --soak")
    cluster = start_cluster(data_servers=8)
    node = cluster.get_active_metadata_server()
    result = run_benchmark(cluster, "failover", "--dir", cluster.directory, "--clients=1000",
                           "--layouts=500000")
    assert result["takeover_count"] == 1
    cluster.expect_exit(node)


@pytest.mark.parametrize("fail_node", [
    failures.kill_node, failures.pause_node, failures.isolate_node, failures.partition_from_etcd,
    failures.block_incoming_traffic, failures.block_outgoing_traffic])
def test_clients_keep_their_layouts_through_a_failover(start_cluster, is_soak, fail_node):
    cluster = start_cluster(is_partitionable=True)
    files = ExpectedFiles(cluster)
    handles = open_idle_handles(cluster, client_count=200 if is_soak else 2)
    handles[0].write(0, b"uncommitted during the failover")
    node = cluster.get_active_metadata_server()
    with Checkpoint(files, sync_interval=10) as checkpoint:
        with fail_node(cluster, node):
            checkpoint.wait_for_progress()
            status = cluster.wait_for_status(
                lambda status: status["active_metadata_server"] != node and not status["in_grace"],
                "grace ends on another server")
            assert status["layout_count"] == len(handles) + len(checkpoint.client_names)
    handles[0].close()
    files.record_write("/idle0", 0, b"uncommitted during the failover")
    files.verify_files()


def test_one_client_keeps_many_layouts_through_a_failover(cluster, is_soak):
    holder = cluster.start_client()
    handles = [holder.open_file(f"/idle{index}", "w")
               for index in range(50000 if is_soak else 500)]
    handles[-1].write(0, b"uncommitted")
    fail_over(cluster)
    status = cluster.wait_for_status(lambda status: not status["in_grace"], "grace ends")
    assert status["layout_count"] == len(handles)
    handles[-1].close()
    assert cluster.start_client().read_file(f"/idle{len(handles) - 1}") == b"uncommitted"


def test_clients_keep_their_writes_through_an_outage_longer_than_the_lease(start_cluster):
    cluster = start_cluster(lease="4s")
    files = ExpectedFiles(cluster)
    nodes = cluster.list_nodes("etcd") + cluster.list_nodes("mds")
    with Checkpoint(files):
        cluster.kill_nodes(*nodes)
        time.sleep(6)
        cluster.start_nodes(nodes)
    files.verify_files()


@pytest.mark.parametrize("failover_count", [1, 2])
def test_client_that_misses_grace_is_refused(start_cluster, failover_count):
    cluster = start_cluster(lease="4s")
    files = ExpectedFiles(cluster)
    slow_client = cluster.start_client()
    slow_file = slow_client.open_file("/file", "w")
    slow_file.acquire_exclusive_layout()
    slow_file.write(0, generate_bytes(4 * MIB))
    ticket = slow_file.get_ticket()
    stop_process(slow_client.process.pid)
    fail_over(cluster)

    data = generate_bytes(MIB)
    with cluster.start_client().open_file("/file", "w") as file:
        file.acquire_exclusive_layout()
        protocol = Protocol(cluster.start_client())
        assert 0 not in protocol.replay_ticket(ticket, protocol.describe_placement("/file"))
        file.write(100, data)
    files.record_write("/file", 100, data)
    for _ in range(failover_count - 1):
        fail_over(cluster)

    slow_client.process.send_signal(signal.SIGCONT)
    for call in (slow_file.sync, lambda: slow_file.write(0, b"late"), slow_file.close):
        with expect_error():
            call()
    files.verify_files()


def test_expired_client_cannot_reclaim_in_a_later_grace_period(start_cluster):
    cluster = start_cluster(lease="4s")
    session = ManualSession(Protocol(cluster.start_client()))
    request = session.write_transaction("/file", session.open_file("/file"), b"late")
    fail_over(cluster)
    cluster.wait_for_status(lambda status: not status["in_grace"], "grace ends")
    ManualSession(Protocol(cluster.start_client()))  # Holds the next grace period open.
    fail_over(cluster)
    assert session.connect()["is_expired"]
    with expect_error(ErrorCode.EXPIRED, ErrorCode.BAD_STATEID):
        session.commit_transaction(request)
    assert cluster.start_client().read_file("/file") == b""


def test_retry_after_a_failover_returns_the_first_outcome(start_cluster):
    cluster = start_cluster(lease="60s")
    session = ManualSession(Protocol(cluster.start_client()))
    request = session.write_transaction("/file", session.open_file("/file"), b"once")
    request["close"] = True  # The session would answer no LAYOUTFLUSH of the rename.
    assert session.commit_transaction(request)["is_applied"]
    rename = {"context": session.create_context(), "source": make_location("/file"),
              "target": make_location("/renamed")}
    session.protocol.call_metadata_server("Rename", rename)
    fail_over(cluster)
    assert not session.connect()["is_expired"]
    assert session.commit_transaction(request)["is_applied"]
    session.protocol.call_metadata_server("Rename", rename)
    assert cluster.start_client().read_file("/renamed") == b"once"


def test_deposed_server_reports_no_stale_size(start_cluster):
    cluster = start_cluster(is_partitionable=True)
    writer = cluster.start_client("client-writer")
    writer.write_file("/file", b"old")
    session = ManualSession(Protocol(cluster.start_client("client-reader")))
    address = session.protocol.locate_metadata_server()
    node = cluster.get_active_metadata_server()
    with failures.partition_from_etcd(cluster, node):
        with pause_process(cluster.get_pid(node)):
            writer.write_file("/file", b"longer")
        for method, request in (("Stat", {"location": make_location("/file")}), ("Renew", {})):
            with expect_error():
                session.protocol.call_server(address, method, request, timeout=2)


@pytest.mark.parametrize("disk", ["empty", "old", "rolled_back"])
@pytest.mark.etcd_disk
def test_etcd_member_catches_up_before_it_votes(cluster, disk):
    """Only etcd0 and etcd1 acknowledge /file0, so etcd0 and etcd2 alone must form no quorum."""
    files = ExpectedFiles(cluster)
    cluster.copy_disk("etcd0")
    cluster.start_node("etcd0")
    files.write_range("/early", 0, 100)
    cluster.kill_nodes("etcd2")
    files.write_files(count=2)
    cluster.kill_nodes("etcd1", *cluster.list_nodes("mds"))
    replace_disk = {"empty": cluster.wipe_disk, "old": cluster.restore_disk,
                    "rolled_back": cluster.roll_back_disk}[disk]
    replace_disk("etcd0")
    cluster.start_nodes(["etcd2", *cluster.list_nodes("mds")])
    rejoining = concurrent.futures.ThreadPoolExecutor(1).submit(cluster.start_node, "etcd0")
    time.sleep(8)
    assert cluster.run_etcdctl("get", "any").returncode != 0
    cluster.start_node("etcd1")
    rejoining.result()
    cluster.get_active_metadata_server()
    files.verify_files()

    cluster.wait_until_etcd_is_healthy()
    cluster.kill_nodes("etcd1")
    files.write_range("/late", 0, 100)
    files.verify_files()


@pytest.mark.etcd_disk
def test_rolled_back_etcd_member_does_not_vote_with_a_running_lagging_member(start_cluster):
    """etcd2 lacks /file0 and never restarts, so only the start check of etcd0 prevents a quorum."""
    cluster = start_cluster(is_partitionable=True)
    files = ExpectedFiles(cluster)
    cluster.copy_disk("etcd0")
    cluster.start_node("etcd0")
    cluster.wait_until_etcd_is_healthy()
    with cluster.isolate_node("etcd2"):
        files.write_files(count=2)
        cluster.kill_nodes("etcd0", "etcd1", *cluster.list_nodes("mds"))
    cluster.roll_back_disk("etcd0")
    cluster.start_node("etcd0")
    time.sleep(8)
    assert cluster.run_etcdctl("get", "any").returncode != 0
    cluster.start_nodes(["etcd1", *cluster.list_nodes("mds")])
    cluster.get_active_metadata_server()
    files.verify_files()


@pytest.mark.etcd_disk
def test_etcd_member_that_is_rolled_back_in_place_rejoins(cluster):
    files = ExpectedFiles(cluster)
    cluster.copy_disk("etcd0")
    cluster.start_node("etcd0")
    cluster.wait_until_etcd_is_healthy()
    cluster.kill_nodes("etcd2")
    files.write_files(count=2)
    cluster.start_node("etcd2")
    cluster.wait_until_etcd_is_healthy()
    cluster.roll_back_disk("etcd0")
    cluster.start_node("etcd0")
    cluster.wait_until_etcd_is_healthy()
    cluster.kill_nodes("etcd1")
    files.write_range("/late", 0, 100)
    files.verify_files()


def test_lock_survives_a_failover_and_ends_with_the_lease(start_cluster):
    cluster = start_cluster(lease="4s")
    holder = cluster.start_client()
    holder.open_file("/file", "rw").lock()
    contender = cluster.start_client().open_file("/file", "rw")
    fail_over(cluster)
    with expect_error(ErrorCode.WOULD_BLOCK):
        contender.lock(wait=False)
    holder.process.kill()
    contender.lock()


def test_renamed_checkpoint_is_always_whole_through_failovers(cluster):
    """The reader keeps its handle while the file is replaced, and so unlinked."""
    writer, reader = cluster.start_client(), cluster.start_client()
    is_finished = threading.Event()
    published_versions = []

    def generate_version(version):
        return version.to_bytes(8, "little") + random.Random(version).randbytes(2 * MIB + version)

    def publish_version():
        version = len(published_versions)
        writer.write_file("/temporary", generate_version(version), must_create=True)
        writer.rename_file("/temporary", "/checkpoint")
        published_versions.append(version)

    def verify_version():
        min_version = published_versions[-1]
        data = reader.read_file("/checkpoint")
        version = int.from_bytes(data[:8], "little")
        assert min_version <= version <= len(published_versions)
        assert_same_bytes(data, generate_version(version), f"version {version}")

    def repeat_call(function):
        while not is_finished.is_set():
            function()

    publish_version()
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        futures = [pool.submit(repeat_call, call) for call in (publish_version, verify_version)]
        try:
            for _ in range(6):
                time.sleep(0.5)
                fail_over(cluster)
        finally:
            is_finished.set()
    for future in futures:
        future.result()
    assert len(published_versions) > 1
    wait_until(lambda: cluster.get_disk_usage() < 12 * MIB, "the replaced files are freed")

"""Recall, eviction and expiry end all access under a layout (P2)."""

import time

import pytest

from cluster.workloads import Checkpoint, ExpectedFiles, expect_error, run_benchmark, scale_count
from support import failures
from support.client import ErrorCode
from support.metrics import fetch_metrics
from support.processes import wait_until
from support.protocol import ManualSession, Protocol

LEASE = 4


def wait_until_accepted(protocol, ticket, placement):
    wait_until(lambda: not any(protocol.replay_ticket(ticket, placement)), "the ticket is accepted")


def assert_fenced(protocol, ticket, placement):
    assert set(protocol.replay_ticket(ticket, placement)) == {ErrorCode.FENCED}


def open_replayable_file(cluster):
    """Returns the client, its handle, and the arguments for assert_fenced()."""
    client = cluster.start_client()
    file = client.open_file("/file", "rw")
    protocol = Protocol(cluster.start_client("operator"))
    replay = protocol, file.get_ticket(), protocol.describe_placement("/file")
    wait_until_accepted(*replay)
    return client, file, replay


def test_recall_storm_is_verified(start_cluster, is_soak):
    cluster = start_cluster(data_servers=8)
    run_benchmark(cluster, "recall", f"--clients={scale_count(4000, is_soak)}", "--file-size=40G")


def test_repeated_recalls_lose_no_write(cluster):
    files = ExpectedFiles(cluster)
    with Checkpoint(files, client_count=8):
        for _ in range(50):
            cluster.run_command("recall", "/checkpoint")
    files.verify_files()


@pytest.mark.parametrize("action", ["recall", "evict"])
def test_fence_holds_across_restarts_of_every_server(start_cluster, action):
    cluster = start_cluster(lease="30s")
    client, _, replay = open_replayable_file(cluster)
    cluster.run_command(action, "/file" if action == "recall" else client.client_id)
    assert_fenced(*replay)
    nodes = [*cluster.list_nodes("ds"), cluster.get_active_metadata_server()]
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(nodes)

    def is_fenced_everywhere():
        error_codes = set(replay[0].replay_ticket(*replay[1:]))
        assert 0 not in error_codes
        return error_codes == {ErrorCode.FENCED}

    wait_until(is_fenced_everywhere, "the servers are ready")


@pytest.mark.parametrize(
    "fail_node", [failures.pause_node, failures.partition_from_metadata_servers])
def test_server_that_misses_the_fence_refuses_the_ticket(start_cluster, fail_node):
    cluster = start_cluster(lease="30s", is_partitionable=True)
    _, _, (protocol, ticket, placement) = open_replayable_file(cluster)
    with fail_node(cluster, "ds0"):
        cluster.run_command("recall", "/file")
        assert 0 not in protocol.replay_ticket(ticket, placement, timeout=0.5)
    assert 0 not in protocol.replay_ticket(ticket, placement)


def test_ticket_expires_without_any_message(start_cluster):
    cluster = start_cluster(lease=f"{LEASE}s")
    _, _, replay = open_replayable_file(cluster)
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    time.sleep(LEASE * 1.001)
    assert 0 not in replay[0].replay_ticket(*replay[1:])


@pytest.mark.parametrize("size", [0, 1 << 30])
def test_truncate_that_does_not_shrink_fences_the_layout_that_it_recalls(cluster, size):
    _, file, replay = open_replayable_file(cluster)
    cluster.start_client().open_file("/file", "w").truncate(size)
    assert_fenced(*replay)
    file.write(0, b"later")
    file.close()


@pytest.mark.parametrize("pattern", ["segmented", "strided", "grid"])
def test_undisturbed_checkpoint_needs_no_fence(cluster, pattern):
    run_benchmark(cluster, "checkpoint", "--clients=32", "--size=32M", f"--pattern={pattern}",
                  "--keep")
    metrics = fetch_metrics(cluster, cluster.get_active_metadata_server())
    assert metrics["leasefs_metadata_fences_total"] == 0


def test_exclusive_grant_fences_a_layout_that_was_closed(cluster):
    _, file, (protocol, ticket, placement) = open_replayable_file(cluster)
    file.close()
    cluster.start_client().open_file("/file", "w").acquire_exclusive_layout()
    with expect_error(ErrorCode.FENCED):
        protocol.send_write(placement[0][0]["address"], ticket)


def test_client_that_renews_but_ignores_the_recall_is_revoked(start_cluster):
    cluster = start_cluster(lease=f"{LEASE}s")
    protocol = Protocol(cluster.start_client())
    session = ManualSession(protocol)
    layout = session.open_file("/file")
    request = session.write_transaction("/file", layout, b"revoked")
    recall = cluster.start_command("recall", "/file")
    wait_until(lambda: session.renew_lease() and recall.poll() is not None, "the recall completes")
    assert recall.returncode == 0
    assert_fenced(protocol, layout["ticket"], protocol.describe_placement("/file"))
    with expect_error(ErrorCode.BAD_STATEID):
        session.commit_transaction(request)
    assert cluster.start_client().read_file("/file") == b""

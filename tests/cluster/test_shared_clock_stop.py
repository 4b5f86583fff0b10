"""A data server and the active metadata server run in one virtual machine, which is paused."""

import contextlib
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.test_stopped_clocks import StoppableClock
from support.client import ClientError
from support.cluster import Cluster
from support.processes import pause_process, wait_until
from support.protocol import ManualSession, Protocol


def list_accepted_requests(
        start_cluster: Callable[..., Cluster], work_directory: Path, is_clock_shared: bool,
        is_peer_reachable: bool, request_names: tuple[str, ...] = ("send_read", "send_write"),
        metadata_resume_delay: float = 0) -> list[str]:
    """Returns those of `request_names` that ds0 accepts under an expired ticket after its pause.

    mds0 resumes `metadata_resume_delay` seconds after ds0.
    """
    # With a third reachable server, a repair's copy request would raise the file's epoch on ds0.
    cluster = start_cluster(
        data_servers=2 if is_peer_reachable else 4, is_partitionable=True, lease="6s",
        trust_clock="false")
    unreachable_names = ["mds1", "mds2", *cluster.list_nodes("etcd"),
                         *([] if is_peer_reachable else cluster.list_nodes("ds")[1:])]
    clock = StoppableClock(work_directory)
    cluster.kill_nodes("ds0", *cluster.list_nodes("mds"))
    with clock.apply_to_new_processes(cluster) if is_clock_shared else contextlib.nullcontext():
        cluster.start_node("mds0")
    with clock.apply_to_new_processes(cluster):
        cluster.start_node("ds0")
    cluster.wait_until_healthy()
    cluster.start_nodes(["mds1", "mds2"])
    protocol = Protocol(cluster.start_client())
    session = ManualSession(protocol)
    layout = session.open_file("/file")
    session.write_transaction("/file", layout, b"in time")
    address = cluster.read_node_config("ds0")["listen_address"]
    stripe = next(index for index, servers in enumerate(protocol.describe_placement("/file"))
                  if any(server["address"] == address for server in servers))
    protocol.send_read(address, layout["ticket"], stripe)
    with contextlib.ExitStack() as partition, contextlib.ExitStack() as metadata_pause:
        metadata_pause.enter_context(pause_process(cluster.get_pid("mds0")))
        with clock.pause_with_process(cluster.get_pid("ds0")):
            partition.enter_context(cluster.firewall.partition(["ds0", "mds0"], unreachable_names))
            time.sleep(7)
            wait_until(lambda: cluster.run_json_command("stat", "/file")[
                "open_transaction_count"] == 0, "the next term revokes the lease")
        resume_timer = threading.Timer(metadata_resume_delay, metadata_pause.close)
        resume_timer.start()
        if metadata_resume_delay == 0:
            resume_timer.join()
        accepted_requests = []
        for request_name in request_names:
            with contextlib.suppress(ClientError):
                getattr(protocol, request_name)(address, layout["ticket"], stripe)
                accepted_requests.append(request_name)
        resume_timer.join()
    return accepted_requests


@pytest.mark.parametrize(("is_clock_shared", "is_peer_reachable"), [
    (False, True), (True, True), (True, False)])
def test_deposed_metadata_server_validates_no_expired_ticket(
        start_cluster: Callable[..., Cluster], work_directory: Path, is_clock_shared: bool,
        is_peer_reachable: bool) -> None:
    assert not list_accepted_requests(
        start_cluster, work_directory, is_clock_shared, is_peer_reachable)


@pytest.mark.parametrize("request_name", ["send_read", "send_write"])
def test_deposed_metadata_server_does_not_override_a_peer(
        start_cluster: Callable[..., Cluster], work_directory: Path, request_name: str) -> None:
    # The peer answers first, and mds0 resumes within kRecheckTimeout, 500 ms.
    assert not list_accepted_requests(
        start_cluster, work_directory, is_clock_shared=True, is_peer_reachable=True,
        request_names=(request_name,), metadata_resume_delay=0.35)

"""A paused data server has no peer whose clock can show the expiry of a ticket."""

import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from cluster.test_stopped_clocks import StoppableClock
from support.client import ClientError
from support.cluster import Cluster
from support.processes import pause_process, wait_until
from support.protocol import ManualSession, Protocol


@contextlib.contextmanager
def resume_after_expiry(start_cluster: Callable[..., Cluster], work_directory: Path,
                        peer_kind: str) -> Iterator[tuple[Callable[[], None], Callable[[], None]]]:
    """ds0 has resumed, cut off from mds0. Yields functions that read and commit with the ticket."""
    cluster = start_cluster(
        data_servers=2, metadata_servers=1, is_partitionable=True, lease="10s",
        trust_clock="false")
    clock = StoppableClock(work_directory)
    paused_nodes = ["ds0", "ds1"] if peer_kind == "stopped" else ["ds0"]
    cluster.kill_nodes("mds0", *paused_nodes)
    cluster.start_node("mds0")
    with clock.apply_to_new_processes(cluster):
        cluster.start_nodes(paused_nodes)
    cluster.wait_until_healthy()
    protocol = Protocol(cluster.start_client())
    session = ManualSession(protocol)
    layout = session.open_file("/file")
    commit_request = session.write_transaction("/file", layout, b"in time")
    address = cluster.read_node_config("ds0")["listen_address"]
    expiry = int(protocol.decode_ticket(layout["ticket"])["expiry"])
    with contextlib.ExitStack() as partition:
        with contextlib.ExitStack() as pause:
            if peer_kind == "stopped":  # ds1 resumes last, after the change of the shared clock.
                pause.enter_context(pause_process(cluster.get_pid("ds1")))
            pause.enter_context(clock.pause_with_process(cluster.get_pid("ds0")))
            partition.enter_context(cluster.firewall.partition(paused_nodes, ["mds0"]))
            wait_until(lambda: int(protocol.call_metadata_server("Probe", {})["time"]) > expiry,
                       "the ticket expires")
        yield (lambda: protocol.send_read(address, layout["ticket"]),
               lambda: session.commit_transaction(commit_request))


def test_data_server_with_a_running_peer_refuses_an_expired_ticket(
        start_cluster: Callable[..., Cluster], work_directory: Path) -> None:
    with resume_after_expiry(start_cluster, work_directory, "running") as (send_read, _):
        with contextlib.suppress(ClientError):
            send_read()
            raise AssertionError("ds0 has accepted the expired ticket")


def test_clocks_that_stop_together_allow_no_commit_and_no_read_after_one_lease(
        start_cluster: Callable[..., Cluster], work_directory: Path) -> None:
    with resume_after_expiry(start_cluster, work_directory, "stopped") as (send_read, commit):
        time.sleep(10)
        for send_request in (send_read, commit):
            with pytest.raises(ClientError):
                send_request()

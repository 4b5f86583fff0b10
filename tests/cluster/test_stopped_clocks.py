"""A node cannot see a stop of its own clock before it has received a message."""

import concurrent.futures
import contextlib
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest import mock

import pytest

from support.build import REPOSITORY
from support.client import ClientError, ErrorCode
from support.cluster import Cluster
from support.processes import kill_processes, pause_process
from support.protocol import ManualSession, Protocol

RACE_ATTEMPT_COUNT = 20  # The first attempt usually shows the defect.


class StoppableClock:
    """The monotonic clock of the processes that it is applied to."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "clock"
        self._path.write_bytes(bytes(8))
        library_path = directory / "stopped_clock.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path,
                        REPOSITORY / "tests/support/stopped_clock.c"], check=True)
        self._environment = {"LD_PRELOAD": str(library_path), "LEASEFS_CLOCK_FILE": str(self._path)}

    def apply_to_new_processes(self, cluster: Cluster) -> contextlib.AbstractContextManager:
        return mock.patch.dict(cluster.environment, self._environment)

    @contextlib.contextmanager
    def pause_with_process(self, pid: int) -> Iterator[None]:
        with pause_process(pid):
            start_ns = time.monotonic_ns()
            yield
            with open(self._path, "r+b") as file:
                file.write(struct.pack("q", time.monotonic_ns() - start_ns))


def test_data_server_refuses_a_ticket_that_expired_during_its_pause(start_cluster, work_directory):
    cluster = start_cluster(data_servers=2, is_partitionable=True, lease="6s", trust_clock="false")
    clock = StoppableClock(work_directory)
    cluster.kill_nodes("ds0")
    with clock.apply_to_new_processes(cluster):
        cluster.start_node("ds0")
    cluster.wait_until_healthy()
    protocol = Protocol(cluster.start_client())
    session = ManualSession(protocol)
    layout = session.open_file("/file")
    session.write_transaction("/file", layout, b"in time")
    address = cluster.read_node_config("ds0")["listen_address"]
    with contextlib.ExitStack() as partition:
        with clock.pause_with_process(cluster.get_pid("ds0")):
            partition.enter_context(cluster.partition_from_group("ds0", "mds"))
            time.sleep(8)
        try:
            protocol.send_write(address, layout["ticket"], timeout=5)
        except ClientError:
            return
    raise AssertionError("the write was accepted")


@pytest.mark.parametrize("fault", ["metadata_outage", "isolation", "failover"])
def test_data_server_with_a_stopped_clock_refuses_reads_and_writes(
        start_cluster: Callable[..., Cluster], work_directory: Path, fault: str) -> None:
    cluster = start_cluster(data_servers=2, is_partitionable=True, lease="6s", trust_clock="false")
    clock = StoppableClock(work_directory)
    cluster.kill_nodes("ds0")
    with clock.apply_to_new_processes(cluster):
        cluster.start_node("ds0")
    cluster.wait_until_healthy()
    protocol = Protocol(cluster.start_client())
    session = ManualSession(protocol)
    layout = session.open_file("/file")
    session.write_transaction("/file", layout, b"in time")
    address = cluster.read_node_config("ds0")["listen_address"]
    protocol.send_read(address, layout["ticket"])
    with contextlib.ExitStack() as partition:
        with clock.pause_with_process(cluster.get_pid("ds0")):
            if fault == "isolation":
                partition.enter_context(cluster.partition_from_group("ds0", "mds"))
                partition.enter_context(cluster.firewall.partition(["ds0"], ["ds1"]))
            elif fault == "failover":
                cluster.kill_nodes(cluster.get_active_metadata_server())
            else:
                cluster.kill_nodes(*cluster.list_nodes("mds"))
            time.sleep(8)
        for send_request in (protocol.send_read, protocol.send_write):
            with pytest.raises(ClientError) as refusal:
                send_request(address, layout["ticket"])
            assert refusal.value.code in (ErrorCode.FENCED, ErrorCode.NOT_READY)


@pytest.mark.parametrize("paused_name", ["ds1", "ds2"])
def test_valid_ticket_is_accepted_without_metadata_servers_and_one_peer(
        start_cluster: Callable[..., Cluster], paused_name: str) -> None:
    cluster = start_cluster(data_servers=3, lease="30s", trust_clock="false")
    protocol = Protocol(cluster.start_client())
    session = ManualSession(protocol)
    layout = session.open_file("/file")
    session.write_transaction("/file", layout, b"in time")
    address = cluster.read_node_config("ds0")["listen_address"]
    stripe = next(index for index, servers in enumerate(protocol.describe_placement("/file"))
                  if any(server["address"] == address for server in servers))
    time.sleep(1)  # ds0 fetches the server map.
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    with pause_process(cluster.get_pid(paused_name)):
        protocol.send_write(address, layout["ticket"], stripe)
        protocol.send_read(address, layout["ticket"], stripe)


def read_commit_from_during_pause(cluster: Cluster, clock: StoppableClock, name: str) -> bytes:
    """Returns what the new client `name` reads after its pause, in which b"new" is committed."""
    with clock.apply_to_new_processes(cluster):
        reader = cluster.start_client(name)
    writer, path = cluster.start_client(), f"/{name}"
    writer.write_file(path, b"old")
    handle = reader.open_file(path, "r")
    for _ in range(3):
        handle.read(0, 100)
    with contextlib.ExitStack() as partition:
        with clock.pause_with_process(reader.process.pid):
            partition.enter_context(cluster.partition_from_group(name, "mds"))
            writer.write_file(path, b"new", offset=3)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            content = executor.submit(handle.read, 3, 100)
            concurrent.futures.wait([content], timeout=2)
            partition.close()
    kill_processes([reader.process.pid])  # The next clock replaces the files of this one.
    return content.result()


def test_client_reads_a_commit_from_during_its_pause(start_cluster, work_directory):
    cluster = start_cluster(is_partitionable=True, lease="30s", trust_clock="false")
    for index in range(RACE_ATTEMPT_COUNT):
        clock = StoppableClock(work_directory)
        assert read_commit_from_during_pause(cluster, clock, f"paused{index}") == b"new"


def check_order_after_clock_stop_and_failover(cluster: Cluster, restarted_nodes: list[str]) -> None:
    for index in range(RACE_ATTEMPT_COUNT):
        path, lagging, other = f"/file{index}", cluster.start_client(), cluster.start_client()
        lagging_handle, other_handle = (client.open_file(path, "w") for client in (lagging, other))
        active_server = cluster.get_active_metadata_server()
        for handle in (lagging_handle, other_handle):
            handle.write(100, b"ready")
        other_nodes = [node for node in restarted_nodes if node != active_server]
        cluster.kill_nodes(active_server, *other_nodes)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(lagging.run_command, "stop_clock", milliseconds=300)
            time.sleep(0.2)
            other_handle.write(0, b"first")
            future.result()
        lagging_handle.write(0, b"later")
        for node in other_nodes:
            cluster.start_node(node)
        other_handle.close()
        with contextlib.suppress(ClientError):
            lagging_handle.close()
            assert other.read_file(path)[:5] == b"later"
        cluster.start_node(active_server)
        cluster.wait_until_healthy()


def test_write_after_a_clock_stop_and_a_failover_wins_or_fails(cluster):
    check_order_after_clock_stop_and_failover(cluster, restarted_nodes=[])


def test_write_after_a_clock_stop_and_a_restart_of_all_servers_wins_or_fails(cluster):
    check_order_after_clock_stop_and_failover(cluster, cluster.list_nodes("ds"))


def test_write_after_a_clock_stop_and_a_restart_of_the_standbys_too_wins_or_fails(cluster):
    check_order_after_clock_stop_and_failover(
        cluster, cluster.list_nodes("mds") + cluster.list_nodes("ds"))


def test_restart_of_all_servers_fails_no_commit(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(trust_clock="false")
    clients = [cluster.start_client() for _ in range(4)]
    for index in range(3):
        handles = [client.open_file(f"/file{index}", "w") for client in clients]
        for handle in handles:
            handle.write(100, b"ready")
        cluster.kill_nodes(*cluster.list_nodes())
        for rank, handle in enumerate(handles):
            handle.write(0, b"rank%d" % rank)
        cluster.start_all_nodes()
        for handle in reversed(handles):
            handle.close()
        assert clients[0].read_file(f"/file{index}")[:5] == b"rank3"

"""The setting trust_clock, which saves the checks for a stopped clock."""

import concurrent.futures
import contextlib
import os
import re
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest

from support.client import ClientError
from support.cluster import Cluster
from support.processes import pause_process
from support.protocol import ManualSession, Protocol

StartCluster = Callable[..., Cluster]


def is_physical_machine() -> bool:
    flags = Path("/proc/cpuinfo").read_text().split()
    return "sse2" in flags and "hypervisor" not in flags


@pytest.mark.parametrize("value", ["auto", "true", "false"])
def test_only_a_trusted_client_reads_without_a_metadata_server(
        start_cluster: StartCluster, value: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, trust_clock=value)
    client = cluster.start_client()
    client.write_file("/file", b"data")
    metadata_pid = cluster.get_pid("mds0")

    def is_read_answered() -> bool:
        with (client.open_file("/file", "r") as file,
              concurrent.futures.ThreadPoolExecutor() as executor, pause_process(metadata_pid)):
            content = executor.submit(file.read, 0, 4)
            is_answered = not concurrent.futures.wait([content], timeout=0.5).not_done
        return is_answered and content.result() == b"data"

    # On a busy machine, the view lease can end before a read.
    assert any(is_read_answered() for _ in range(5)) == (
        value == "true" or (value == "auto" and is_physical_machine()))


@pytest.mark.parametrize("is_trusted", [False, True])
def test_only_a_trusted_data_server_answers_without_another_clock(
        start_cluster: StartCluster, is_trusted: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="30s", trust_clock=is_trusted)
    protocol = Protocol(cluster.start_client())
    session = ManualSession(protocol)
    layout = session.open_file("/file")
    session.write_transaction("/file", layout, b"in time")
    cluster.kill_nodes("mds0", "ds1")
    with contextlib.nullcontext() if is_trusted else pytest.raises(ClientError):
        protocol.send_read(cluster.read_node_config("ds0")["listen_address"], layout["ticket"])


def test_flag_without_a_value_configures_servers_and_clients(work_directory: Path) -> None:
    cluster = Cluster(work_directory / "cluster")
    try:
        cluster.run_command("cluster", "up", "--trust-clock", "--dir", cluster.directory,
                            "--data-servers=2")
        for path in ("client.toml", "user.toml", "mds0/config.toml", "ds1/config.toml"):
            assert tomllib.loads((cluster.directory / path).read_text())["trust_clock"] is True
        for node in ("etcd0", "mds0", "ds0"):
            cluster.reconfigure_node(node, trust_clock="Auto")
    finally:
        cluster.shut_down()


def test_invalid_value_is_refused_with_the_choices(cluster: Cluster) -> None:
    config_path = cluster.write_client_config(trust_clock="yes")
    for arguments in (["status", "--config", config_path],
                      ["cluster", "up", "--dir", cluster.directory, "--trust-clock", "yes"]):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode != 0 and "is not auto, true or false" in result.stderr


def test_kernel_asks_the_mount_for_each_lookup_of_a_leased_name(
        start_cluster: StartCluster) -> None:
    """A timeout in the kernel would start at a time that no revocation can wait for."""
    cluster = start_cluster(data_servers=2, metadata_servers=1, trust_clock="true")
    (cluster.mount().path / "file").touch()
    reader = cluster.mount()
    time.sleep(1.5)  # Nothing is leased within a second of its last change.

    def count_requests() -> int:
        counters = Path(f"/proc/{reader.process.pid}/io").read_text()
        return int(re.findall(r"syscr: (\d+)", counters)[0])

    assert os.listdir(reader.path) == ["file"]
    for name in "file", "absent":
        first_count = count_requests()
        for _ in range(1000):
            assert (reader.path / name).exists() == (name == "file")
        assert count_requests() - first_count >= 2000  # The root's attributes, and the name.

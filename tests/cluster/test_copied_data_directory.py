"""A data server that has moved to another machine with a copy of its directory."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable

import pytest

from support.cluster import Cluster, get_server_status


def test_other_copy_of_a_directory_does_not_take_the_name_after_a_failover(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, failure_timeout="10s")
    address = cluster.read_node_config("ds0")["listen_address"]
    host = address.split(":")[0]
    cluster.stop_node("ds0")
    shutil.copytree(cluster.get_disk_path("ds0"), cluster.directory / "copy")
    cluster.start_node("ds0")
    cluster.wait_until_healthy()
    cluster.stop_node("mds0")
    cluster.pause_node("ds0")  # The owner of the name reconnects last.
    cluster.start_command("data-server", "--config", cluster.directory / "ds0/config.toml",
                          "--data-dir", cluster.directory / "copy",
                          "--listen-address", f"{host}:19731", "--metrics-address", f"{host}:19732")
    cluster.start_node("mds0")
    time.sleep(3)
    os.kill(cluster.get_pid("ds0"), signal.SIGCONT)
    cluster.wait_until_healthy()
    assert get_server_status(cluster.get_status(), "ds0")["address"] == address


def start_replaced_machine(cluster: Cluster) -> subprocess.Popen[bytes]:
    """It has the disk from copy_disk(), and advertises the address of the current ds0."""
    address = cluster.read_node_config("ds0")["listen_address"]
    host = address.split(":")[0]
    return cluster.start_command(
        "data-server", "--config", cluster.directory / "ds0/config.toml",
        "--data-dir", cluster.get_disk_path("ds0").with_suffix(".old"),
        "--listen-address", f"{host}:19731", "--metrics-address", f"{host}:19732",
        "--advertised-address", address)


def test_replaced_machine_does_not_take_the_name_after_a_failover(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, failure_timeout="10s")
    cluster.copy_disk("ds0")
    cluster.wipe_disk("ds0")
    cluster.start_node("ds0")
    cluster.wait_until_healthy()
    cluster.stop_node("mds0")
    cluster.pause_node("ds0")  # The replacement reconnects last.
    old_machine = start_replaced_machine(cluster)
    cluster.start_node("mds0")
    time.sleep(3)
    os.kill(cluster.get_pid("ds0"), signal.SIGCONT)
    assert old_machine.wait(60) != 0
    assert "two processes" in get_server_status(cluster.wait_until_healthy(), "ds0")["problem"]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="nothing checks which process answers at the advertised address")
def test_replaced_machine_is_not_up_while_its_replacement_is_down(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    cluster.copy_disk("ds0")
    cluster.wipe_disk("ds0")
    cluster.start_node("ds0")
    cluster.wait_until_healthy()
    cluster.kill_nodes("ds0")
    cluster.wait_for_server_state("ds0", "down")
    old_machine = start_replaced_machine(cluster)
    status = cluster.wait_for_status(
        lambda status: old_machine.poll() or get_server_status(status, "ds0")["state"] == "up",
        "the old machine is refused or up")
    assert get_server_status(status, "ds0")["problem"]

"""A mount keeps its writes while a mirror is unavailable and cannot be replaced."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.interpreter import (
    execute_line, execute_successfully, read_result, send_line, start_interpreter)
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import wait_until

OPERATION_TIMEOUT_SECONDS = 5


def start_writer_mount(cluster: Cluster) -> Path:
    config_path = cluster.write_client_config(operation_timeout=f"{OPERATION_TIMEOUT_SECONDS}s")
    return cluster.mount(name="writer", config_path=config_path).path


def wait_past_operation_timeout(cluster: Cluster) -> None:
    def has_longer_wait() -> bool:
        durations = re.findall(r"waiting for .* for (\d+) s:",
                               cluster.get_client_log_path("writer").read_text())
        return any(int(seconds) > OPERATION_TIMEOUT_SECONDS for seconds in durations)

    wait_until(has_longer_wait, "the mount has waited for longer than operation_timeout")


@pytest.mark.parametrize("started_node", ["ds0", "ds3"], ids=["failed_server", "new_server"])
def test_mount_keeps_its_writes_until_a_failed_mirror_has_a_replacement(
        start_cluster: Callable[..., Cluster], started_node: str) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=3, repair_delay="1s")
    cluster.reconfigure_node("ds2", capacity="4MiB")
    cluster.run_command("drain", "--wait", "ds2")
    path = start_writer_mount(cluster) / "file"
    path.touch()
    with start_interpreter(path) as writer:
        cluster.run_command("undrain", "ds2")
        execute_successfully(writer, f"data = os.urandom({16 * MIB})", "os.write(descriptor, data)")
        cluster.kill_nodes("ds0")
        execute_successfully(writer, "os.write(descriptor, b'tail')")
        send_line(writer, "os.fsync(descriptor)")
        wait_past_operation_timeout(cluster)
        cluster.start_node(started_node)
        assert read_result(writer) == "ok"
        execute_successfully(writer, "os.close(descriptor)")
        cluster.kill_nodes("ds1")
        other_path = cluster.mount().path / "file"
        execute_successfully(writer, f"assert open('{other_path}', 'rb').read() == data + b'tail'")


def test_mount_that_reaches_three_of_eight_servers_keeps_its_writes_to_a_shared_file(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=8, is_partitionable=True)
    path, size = start_writer_mount(cluster) / "file", 8 * MIB
    other_client = cluster.start_client()
    other_client.open_file("/file", "w").write(size, b"x")
    with start_interpreter(path) as writer:
        execute_successfully(writer, f"data = b'w' * {size}")
        with cluster.firewall.partition(["writer"], cluster.list_nodes("ds")[:5]):
            send_line(writer, "os.write(descriptor, data); os.fsync(descriptor)")
            wait_past_operation_timeout(cluster)
        assert read_result(writer) == "ok"
    is_intact = other_client.read_file("/file")[:size] == b"w" * size
    assert is_intact


def test_waiting_closes_do_not_delay_the_unlock_of_another_file(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=3)
    directory, other_directory = cluster.mount().path, cluster.mount().path
    (directory / "job").mkdir()
    cluster.run_command("striping", "set", "/job", "--mirrors", "3")
    lock_call = "fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    with start_interpreter(directory / "lock") as holder, \
            start_interpreter(other_directory / "lock") as competitor, \
            start_interpreter(directory / "job/first") as job:
        execute_successfully(job, f"descriptors = [os.open(f'{directory}/job/{{index}}', "
                             "os.O_WRONLY | os.O_CREAT) for index in range(300)]",
                             "[(os.write(each, b'x'), os.fsync(each)) for each in descriptors]")
        cluster.kill_nodes("ds0")
        execute_successfully(job, "[os.write(each, b'y') for each in descriptors]")
        job.kill()
        job.wait()
        try:
            execute_successfully(holder, lock_call, "os.close(descriptor)")
            wait_until(lambda: execute_line(competitor, lock_call) == "ok", "the lock is free", 30)
        finally:
            cluster.start_node("ds0")

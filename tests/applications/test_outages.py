"""The calls of a mount wait through an outage, and its log says what they wait for."""

import contextlib
import os
import select
import signal
import subprocess
import time
from collections.abc import Iterator

import pytest

from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from support.cluster import Cluster
from support.failures import pause_node
from support.mount import Mount
from support.processes import wait_until

OPERATION_TIMEOUT = 2
OUTAGE_DURATION = 15  # Above the lease and the eviction timeout too.
CALLS = {
    "commit": "os.write(descriptor, b'data'); os.fsync(descriptor)",
    "write": "os.write(descriptor, bytes(range(256)) * 65536); os.close(descriptor)",
    "read": "assert os.pread(descriptor, 5, 0) == b'saved'",
    "rotate": "open('new', 'w').write('data'); os.rename('new', 'rotate')",
}


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(lease="5s")


def start_mount(cluster: Cluster) -> Mount:
    return cluster.mount(name="waiting", config_path=cluster.write_client_config(
        operation_timeout=f"{OPERATION_TIMEOUT}s", write_buffer="1MiB"))


@contextlib.contextmanager
def pause_nodes(cluster: Cluster, nodes: list[str]) -> Iterator[None]:
    with contextlib.ExitStack() as pauses:
        for node in nodes:
            pauses.enter_context(pause_node(cluster, node))
        yield


@contextlib.contextmanager
def kill_nodes(cluster: Cluster, nodes: list[str]) -> Iterator[None]:
    cluster.kill_nodes(*nodes)
    try:
        yield
    finally:
        cluster.start_nodes(nodes)


def has_result(interpreter: subprocess.Popen) -> bool:
    return bool(select.select([interpreter.stdout], [], [], 0)[0])


@pytest.mark.parametrize("stop_nodes", [pause_nodes, kill_nodes])
@pytest.mark.parametrize("prefix, subject", [
    ("ds", "data server ds"), ("mds", "the metadata server"), ("", "the metadata server")],
    ids=["data", "metadata", "all"])
def test_calls_wait_and_succeed(cluster: Cluster, stop_nodes, prefix: str, subject: str) -> None:
    other_path, mount = cluster.mount().path, start_mount(cluster)
    (other_path / "read").write_bytes(b"saved")
    with contextlib.ExitStack() as stack:
        programs = {name: stack.enter_context(start_interpreter(name, cwd=mount.path))
                    for name in CALLS}
        for program in programs.values():
            execute_successfully(program, "descriptor")
        with stop_nodes(cluster, cluster.list_nodes(prefix)):
            for name, program in programs.items():
                send_line(program, CALLS[name])
            time.sleep(OUTAGE_DURATION)
            assert not any(map(has_result, programs.values()))
            wait_until(lambda: f"waiting for {subject}"
                       in cluster.get_client_log_path("waiting").read_text(),
                       "the log names what the calls wait for")
        assert [read_result(program) for program in programs.values()] == ["ok"] * len(CALLS)
    assert (other_path / "commit").read_bytes() == (other_path / "rotate").read_bytes() == b"data"
    assert (other_path / "write").read_bytes() == bytes(range(256)) * 65536


def test_read_of_data_that_every_mirror_has_lost_fails(cluster: Cluster) -> None:
    (cluster.mount().path / "file").write_bytes(os.urandom(1 << 20))
    with start_interpreter(start_mount(cluster).path / "file") as reader:
        execute_successfully(reader, "descriptor")
        with kill_nodes(cluster, cluster.list_nodes("ds")):
            send_line(reader, "os.pread(descriptor, 1, 0)")
            for node in cluster.list_nodes("ds"):
                cluster.wipe_disk(node)
            time.sleep(2 * OPERATION_TIMEOUT)
            assert not has_result(reader)
        assert read_result(reader) == "EIO"


@pytest.mark.parametrize("size", [0, 1 << 20], ids=["truncate", "overwrite"])
def test_commit_to_a_stripe_that_every_mirror_has_lost_fails(cluster: Cluster, size: int) -> None:
    path = start_mount(cluster).path / "file"
    path.write_bytes(os.urandom(1 << 20))
    with kill_nodes(cluster, cluster.list_nodes("ds")):
        for node in cluster.list_nodes("ds"):
            cluster.wipe_disk(node)
    with start_interpreter(path) as writer:
        send_line(writer, f"os.ftruncate(descriptor, {size}); os.write(descriptor, b'new'); "
                          "os.fsync(descriptor)")
        try:
            wait_until(lambda: has_result(writer), "the commit ends", timeout=60)
            assert read_result(writer) == "EIO"
        finally:
            writer.kill()
    path.unlink()
    path.write_bytes(b"new")
    assert path.read_bytes() == b"new"


@pytest.mark.parametrize("prefix", ["ds", "mds"])
def test_terminated_daemon_exits_during_an_outage(cluster: Cluster, prefix: str) -> None:
    mount = start_mount(cluster)
    with start_interpreter(mount.path / "file") as writer:
        assert execute_line(writer, "os.write(descriptor, b'data')") == "ok"
        with pause_nodes(cluster, cluster.list_nodes(prefix)):
            send_line(writer, "os.write(descriptor, b'more'); os.fsync(descriptor)")
            time.sleep(2 * OPERATION_TIMEOUT)
            mount.process.send_signal(signal.SIGTERM)
            mount.process.wait(60)
        assert read_result(writer) != "ok"

"""A machine that returns from a partition does not damage what a requeued job has saved."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterator

import pytest

from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.test_signals import wait_until_blocked
from support.cluster import Cluster
from support.mount import NEW_PID_NAMESPACE, Mount
from support.processes import stop_process, wait_until
from support.users import needs_root

pytestmark = needs_root

# Each runs in its own directory, after the process has closed its descriptor.
PATH_CALLS = {
    "rename-source": "os.rename('state', 'final')",
    "rename-target": "os.rename('final', 'state')",
    "unlink": "os.unlink('state')",
    "truncate": "os.truncate('state', 1)",
    "open": "os.close(os.open('state', os.O_WRONLY | os.O_TRUNC))",
    "create": "os.close(os.open('state', os.O_WRONLY | os.O_CREAT | os.O_TRUNC))",
}


@contextlib.contextmanager
def cut_off_mount(cluster: Cluster, mount: Mount, fault: str) -> Iterator[None]:
    if fault == "partition":
        with cluster.isolate_node("mount0"):
            yield
        return
    stop_process(mount.process.pid)
    try:
        yield
    finally:
        mount.process.send_signal(signal.SIGCONT)


def wait_for_log_line(cluster: Cluster, text: str) -> None:
    wait_until(lambda: any(text in cluster.read_log(node) for node in cluster.list_nodes("mds")),
               f"a metadata server logs {text!r}")


@pytest.mark.parametrize("fault,is_evicted,launcher", [
    ("partition", True, ()), ("partition", False, ()), ("pause", False, ()),
    ("partition", True, NEW_PID_NAMESPACE)], ids=["evicted", "silent", "paused", "unidentified"])
def test_blocked_call_fails_only_if_another_machine_has_changed_its_file(
        start_cluster: Callable[..., Cluster], fault: str, is_evicted: bool,
        launcher: tuple[str, ...]) -> None:
    cluster = start_cluster(lease="3s", eviction_timeout="3s" if is_evicted else "600s",
                            is_partitionable=True)
    mount, other_root = cluster.mount(launcher=launcher), cluster.mount().path
    with contextlib.ExitStack() as stack:
        jobs = {}
        for name in (f"{call}.{change}" for call in PATH_CALLS
                     for change in ("none", "rewrite", "replace")):
            (other_root / name).mkdir()
            for file_name in ("state", "final"):
                (other_root / name / file_name).write_bytes(b"old")
            jobs[name] = stack.enter_context(start_interpreter(os.devnull, cwd=mount.path / name))
        for job in jobs.values():
            execute_successfully(job, "os.stat('state')")
        with cut_off_mount(cluster, mount, fault):
            for name, job in jobs.items():
                send_line(job, PATH_CALLS[name.split(".")[0]])
            for job in jobs.values():
                wait_until_blocked(job)
            wait_for_log_line(cluster, "has expired" if is_evicted else "is silent")
            for name in jobs:
                if name.endswith("replace"):
                    (other_root / name / "state").unlink()
                if not name.endswith("none"):
                    (other_root / name / "state").write_bytes(b"new")
        results = {name: read_result(job) for name, job in jobs.items()}
        assert results == {name: "ok" if name.endswith("none") else "EIO" for name in jobs}
        for name in (name for name in jobs if not name.endswith("none")):
            assert {path.name: path.read_bytes() for path in (other_root / name).iterdir()} == {
                "state": b"new", "final": b"old"}
            if not launcher:
                execute_successfully(jobs[name], PATH_CALLS[name.split(".")[0]])


def test_evicted_descriptors_spare_the_requeued_job(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(lease="3s", is_partitionable=True)
    root, other_root = [cluster.mount().path for _ in range(2)]
    environment = {**os.environ, "PMIX_RANK": "0"}
    with (start_interpreter(root / "state.tmp", env=environment) as rank,
          start_interpreter(root / "unchanged") as idle_writer,
          open(root / "log", "ab", buffering=0) as log):
        for job in rank, idle_writer:
            execute_successfully(job, "os.pwrite(descriptor, b'old', 0)", "os.fsync(descriptor)")
        with cluster.isolate_node("mount0"):
            wait_for_log_line(cluster, "has expired")
            send_line(rank, "os.pwrite(descriptor, b'late', 3); os.fsync(descriptor)")
            wait_until_blocked(rank)
            (other_root / "state.tmp").write_bytes(b"requeued")
            (other_root / "state.tmp").rename(other_root / "state")
            (other_root / "log").write_bytes(b"requeued\n")
        assert read_result(rank) == "EIO"
        assert execute_line(rank, "os.ftruncate(descriptor, 1)") == "EIO"
        execute_successfully(rank, "assert os.pread(descriptor, 100, 0) == b'requeued'")
        execute_successfully(idle_writer, "os.pwrite(descriptor, b'late', 3)",
                             "os.fsync(descriptor)")
        log.write(b"late\n")
    assert {path.name: path.read_bytes() for path in other_root.iterdir()} == {
        "state": b"requeued", "unchanged": b"oldlate", "log": b"requeued\nlate\n"}
    attributes = cluster.run_json_command("stat", "/state")
    assert not attributes["is_incomplete"] and not attributes["may_be_incomplete"]


@pytest.mark.xfail(strict=True, reason="a silent client's write looks like that of another rank")
def test_blocked_write_of_a_silent_client_spares_an_overwrite_in_place(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(lease="3s", eviction_timeout="600s")
    mount, other_root = cluster.mount(), cluster.mount().path
    with (start_interpreter(mount.path / "state") as old_job,
          start_interpreter(other_root / "state") as next_job):
        for job in old_job, next_job:
            execute_successfully(job, "os.pwrite(descriptor, b'---', 0)", "os.fsync(descriptor)")
        with cut_off_mount(cluster, mount, "pause"):
            send_line(old_job, "os.pwrite(descriptor, b'old', 0); os.fsync(descriptor)")
            wait_for_log_line(cluster, "is silent")
            execute_successfully(next_job, "os.pwrite(descriptor, b'new', 0)",
                                 "os.fsync(descriptor)")
        read_result(old_job)
    assert (other_root / "state").read_bytes() == b"new"

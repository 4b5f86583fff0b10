"""A mount survives overlapping requests of every kind. Under the `tsan` preset it has no race."""

import os
import subprocess
import sys
import time

import pytest

from applications.machines import Machines
from support.cluster import Cluster
from support.mount import Mount
from support.processes import pause_process

ROUND_COUNT = 30
PROCESS_COUNT = 4
LEASE_SECONDS = 4
FILE_COUNT = 30
FILE_SIZE = 4096


def mount_with_delay(cluster: Cluster, delay: str) -> Mount:
    """Each thread of the mount stops for `delay` after each reply, as if it were preempted."""
    return cluster.mount(launcher=(
        "strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null",
        "--trace=writev", f"--inject=writev:delay_exit={delay}"))


def start_caller(machines: Machines, index: int) -> subprocess.Popen:
    path = machines.mounts[1 if index % PROCESS_COUNT == 0 else 0].path
    return machines.cluster.start_process(
        [sys.executable, "-m", "applications.random_calls", path, str(index)], "caller",
        env=machines.environment)


def inject_fault(machines: Machines, fault: str) -> None:
    cluster = machines.cluster
    if fault == "lease_expiry":
        with pause_process(machines.mounts[0].process.pid):
            time.sleep(2 * LEASE_SECONDS)
    elif fault == "failover":
        cluster.kill_nodes(cluster.get_active_metadata_server(), "ds0")


@pytest.mark.parametrize("fault", ["none", "preemption", "lease_expiry", "failover"])
def test_mount_exits_in_order_during_random_calls(start_cluster, is_soak, fault):
    if not is_soak:
        pytest.skip("a workload for the sanitizers; it needs --soak")
    machines = Machines(start_cluster(lease=f"{LEASE_SECONDS}s"), 2)
    if fault == "preemption":
        machines.mounts[0] = mount_with_delay(machines.cluster, "5ms")
    (machines.paths[0] / "x/y/z").mkdir(parents=True)
    callers = [start_caller(machines, index) for index in range(PROCESS_COUNT)]
    for round_index in range(ROUND_COUNT):
        time.sleep(1)
        if round_index == ROUND_COUNT // 3:
            inject_fault(machines, fault)
        assert callers[round_index].poll() is None
        callers[round_index].kill()
        callers.append(start_caller(machines, len(callers)))
    for mount in machines.mounts:
        assert mount.process.poll() is None
        mount.process.terminate()
    assert [mount.process.wait(120) for mount in machines.mounts] == [0, 0]


@pytest.mark.parametrize("call", ["fallocate", "copy_file_range"])
def test_release_overtakes_the_return_of_a_handler(cluster, call):
    mount = mount_with_delay(cluster, "50ms")
    reader = cluster.mount()
    content = os.urandom(FILE_SIZE) if call == "copy_file_range" else bytes(FILE_SIZE)
    (reader.path / "source").write_bytes(content)
    with open(mount.path / "source", "rb") as source:
        for index in range(FILE_COUNT):
            descriptor = os.open(mount.path / str(index), os.O_WRONLY | os.O_CREAT)
            if call == "fallocate":
                os.posix_fallocate(descriptor, 0, FILE_SIZE)
            else:
                assert os.copy_file_range(source.fileno(), descriptor, FILE_SIZE, 0) == FILE_SIZE
            os.close(descriptor)
    assert mount.process.poll() is None
    for index in range(FILE_COUNT):
        assert (reader.path / str(index)).read_bytes() == content

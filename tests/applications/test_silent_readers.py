"""A mount is silent while another one removes a file that it has open for reading."""

import os
import time
from collections.abc import Callable

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import pause_process, wait_until

LEASE_SECONDS = 2


def fail_over(cluster: Cluster) -> None:
    cluster.kill_nodes(cluster.get_active_metadata_server())
    cluster.wait_for_status(lambda status: not status["in_grace"], "grace has ended")


@pytest.mark.parametrize("has_failover, silence_seconds",
                         [(False, LEASE_SECONDS + 1), (True, LEASE_SECONDS + 1), (True, 0)])
def test_silent_reader_keeps_a_removed_file(start_cluster: Callable[..., Cluster],
                                            has_failover: bool, silence_seconds: int) -> None:
    cluster = start_cluster(lease=f"{LEASE_SECONDS}s", eviction_timeout="120s")
    mount, other_path = cluster.mount(), cluster.mount().path
    (other_path / "input").write_bytes(b"kept")
    with start_interpreter("unrelated", cwd=mount.path) as reader:
        execute_successfully(reader, "source = os.open('input', os.O_RDONLY)")
        with pause_process(mount.process.pid):
            time.sleep(silence_seconds)
            if has_failover:
                fail_over(cluster)
            (other_path / "input").unlink()
            time.sleep(LEASE_SECONDS + 1)
        assert execute_line(reader, "assert os.pread(source, 4, 0) == b'kept'") == "ok"
    wait_until(lambda: not list(cluster.directory.glob("ds*/data/*-*.log")),
               "the removed file has no replica")


@pytest.mark.parametrize("limit", ["capacity", "quota"])
def test_dead_client_holds_no_space_that_a_write_needs(start_cluster: Callable[..., Cluster],
                                                       limit: str) -> None:
    cluster = start_cluster(data_servers=2, lease=f"{LEASE_SECONDS}s", eviction_timeout="1h",
                            capacity="64MiB" if limit == "capacity" else "1GiB")
    if limit == "quota":
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", "48M")
    path, data = cluster.mount().path / "checkpoint", os.urandom(36 * MIB)
    path.write_bytes(data)
    cluster.mount().process.kill()
    fail_over(cluster)
    path.unlink()
    time.sleep(5)  # Beyond the wait for a file that has just been removed.
    path.write_bytes(data)

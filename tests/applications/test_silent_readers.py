"""A mount is silent while another one removes a file that it has open for reading."""

import time
from collections.abc import Callable

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from support.cluster import Cluster
from support.processes import pause_process

LEASE_SECONDS = 2
UNKNOWN_SOFT_LAYOUT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="removed files are retained only during grace")


@pytest.mark.parametrize("has_failover", [False, pytest.param(True, marks=UNKNOWN_SOFT_LAYOUT)])
def test_silent_reader_keeps_a_removed_file(start_cluster: Callable[..., Cluster],
                                            has_failover: bool) -> None:
    cluster = start_cluster(lease=f"{LEASE_SECONDS}s", eviction_timeout="120s")
    mount, other_path = cluster.mount(), cluster.mount().path
    (other_path / "input").write_bytes(b"kept")
    with start_interpreter("unrelated", cwd=mount.path) as reader:
        execute_successfully(reader, "source = os.open('input', os.O_RDONLY)")
        with pause_process(mount.process.pid):
            time.sleep(LEASE_SECONDS + 1)
            if has_failover:
                cluster.kill_nodes(cluster.get_active_metadata_server())
                cluster.wait_for_status(lambda status: not status["in_grace"], "grace has ended")
            (other_path / "input").unlink()
            time.sleep(LEASE_SECONDS + 1)
        assert execute_line(reader, "assert os.pread(source, 4, 0) == b'kept'") == "ok"

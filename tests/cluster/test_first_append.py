"""The first append to an empty file, just after the mirrors of another stripe have stopped."""

import time

import pytest

from cluster.restores import list_stripe_servers
from cluster.test_move_planning import StartCluster
from support.processes import wait_until


@pytest.fixture
def work_directory_parent() -> str:
    """On a disk, the flushes of other tests would count toward the duration of the append."""
    return "/dev/shm"


@pytest.mark.parametrize("mode, delay_seconds", [
    ("r+b", 0.05), ("ab", 1), ("ab", 0), ("ab", 0.05), ("a+b", 0.05)])
def test_first_append_does_not_wait_for_stopped_mirrors_of_another_stripe(
        start_cluster: StartCluster, mode: str, delay_seconds: float) -> None:
    cluster = start_cluster(data_servers=6, metadata_servers=1)
    path = cluster.mount().path / "file"
    path.touch()
    wait_until(lambda: not cluster.run_json_command("layout", "/file")["holders"],
               "the mount has released the file")
    stripes = list_stripe_servers(cluster, "/file")
    cluster.kill_nodes(*next(nodes for nodes in stripes if set(nodes).isdisjoint(stripes[0])))
    time.sleep(delay_seconds)
    start_time = time.monotonic()
    with path.open(mode) as file:
        file.write(b"record")
    assert time.monotonic() - start_time < 3
    assert path.read_bytes() == b"record"

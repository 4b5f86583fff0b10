"""A commit while the disks of both mirrors hang, which later return intact."""

import concurrent.futures
import contextlib
import os
import time

import pytest

from cluster.test_move_planning import StartCluster
from cluster.test_several_disks import configure_directories, make_directories, needs_mounts
from cluster.workloads import MIB
from support.loop_disk import LoopDisk


@needs_mounts
@pytest.mark.parametrize("disk_state", ["stalled", "failed"])
def test_commit_waits_for_the_hung_disks_of_both_mirrors(
        start_cluster: StartCluster, request: pytest.FixtureRequest, disk_state: str) -> None:
    """A disk enters the state `failed` after a hang of 30 s."""
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    hanging_disks = []
    for node in cluster.list_nodes("ds"):
        paths = make_directories(cluster, node, 2)
        disks = [LoopDisk(path.with_suffix(".image"), path, 256 * MIB) for path in paths]
        request.addfinalizer(lambda disks=disks: [disk.remove() for disk in disks])
        configure_directories(cluster, node, paths)
        hanging_disks.append(disks[0])
    client, data = cluster.start_client(), os.urandom(32 * MIB)
    striping = {"stripe_count": 8}
    file = client.open_file("/file", "w", striping=striping)
    file.write(0, data)
    other_file = cluster.start_client("other").open_file("/other", "w", striping=striping)
    other_file.write(0, data)
    other_file.sync()
    time.sleep(1)
    with concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        for disk in hanging_disks:
            stack.enter_context(disk.freeze())
        pool.submit(other_file.write, 0, data)  # A frozen file system blocks only writes.
        cluster.wait_for_status(
            lambda status: all(server["disks"] and server["disks"][0]["state"] == disk_state
                               for server in status["data_servers"]), f"two disks are {disk_state}")
        closing = pool.submit(file.close)
        concurrent.futures.wait([closing], timeout=5)
    closing.result()
    assert client.read_file("/file") == data

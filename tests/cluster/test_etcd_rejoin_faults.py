"""etcd members are killed while one of them rejoins with an empty, old or rolled-back disk."""

import concurrent.futures
import contextlib
import itertools
import random
import threading
import time

import pytest

from support.client import ClientError
from support.cluster import Cluster

pytestmark = pytest.mark.etcd_disk


def interrupt_rejoin(cluster: Cluster, generator: random.Random, disk_fault: str,
                     killed_roles: list[str]) -> None:
    nodes = dict(zip(["rejoining", "lagging", "current"],
                     generator.sample(cluster.list_nodes("etcd"), 3)))
    cluster.copy_disk(nodes["rejoining"])
    cluster.start_node(nodes["rejoining"])
    cluster.wait_until_etcd_is_healthy()
    time.sleep(1)
    with cluster.isolate_node(nodes["lagging"]):
        time.sleep(2.5)
        getattr(cluster, disk_fault)(nodes["rejoining"])
    killed_nodes = [nodes[role] for role in killed_roles]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        start = executor.submit(cluster.start_node, nodes["rejoining"])
        time.sleep(generator.uniform(0, 1.5))
        if "rejoining" in killed_roles:
            start.result()
        cluster.kill_nodes(*killed_nodes)
        cluster.start_nodes(killed_nodes)
        start.result()
    cluster.wait_until_etcd_is_healthy()


@pytest.mark.parametrize("disk_fault", ["wipe_disk", "restore_disk", "roll_back_disk"])
def test_kills_during_an_etcd_rejoin_lose_no_file(start_cluster, disk_fault: str) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=2, snapshot_entries=300,
                            is_partitionable=True)
    generator = random.Random(disk_fault)
    writer, reader = cluster.start_client("writer"), cluster.start_client("reader")
    reader.make_directory("/directory")
    saved_paths: list[str] = []
    is_finished = threading.Event()

    def write_files() -> None:
        for index in itertools.count():
            if is_finished.wait(0.03):
                return
            with contextlib.suppress(ClientError):
                writer.write_file(f"/directory/{index}", b"saved")
                saved_paths.append(f"/directory/{index}")

    writes = concurrent.futures.ThreadPoolExecutor(1).submit(write_files)
    try:
        for killed_roles in (["lagging"], ["current"], ["lagging", "current"], ["rejoining"]):
            interrupt_rejoin(cluster, generator, disk_fault, killed_roles)
            # The metadata servers then have only what etcd has kept.
            cluster.kill_nodes(*cluster.list_nodes("mds"))
            cluster.start_nodes(cluster.list_nodes("mds"))
            expected_paths = set(saved_paths)
            assert expected_paths, "no write has succeeded"
            assert expected_paths <= set(reader.list_directory("/directory")), killed_roles
    finally:
        is_finished.set()
    writes.result()

"""etcd's leadership leaves a member whose disk is slow."""

import json
import time

import pytest

from cluster.workloads import ExpectedFiles
from support.cluster import Cluster
from support.processes import wait_until

OBSERVATION_SECONDS = 6


def find_leader(cluster: Cluster) -> str | None:
    statuses = json.loads(cluster.run_etcdctl("endpoint", "status", "-w", "json").stdout or "[]")
    for node, endpoint in zip(cluster.list_nodes("etcd"), cluster.list_etcd_endpoints()):
        for item in statuses or []:
            member_id = item["Status"]["header"]["member_id"]
            if item["Endpoint"] == endpoint and item["Status"].get("leader") == member_id:
                return node
    return None


def delay_syncs(cluster: Cluster, node: str, delay: str) -> None:
    cluster.start_process(
        ["strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync",
         f"--inject=fsync,fdatasync:delay_enter={delay}", f"--attach={cluster.get_pid(node)}"],
        "strace")


def read_metadata_logs(cluster: Cluster) -> str:
    return "".join(cluster.read_log(node) for node in cluster.list_nodes("mds"))


@pytest.mark.parametrize("delay", ["200ms", "1200ms"])
def test_leadership_leaves_a_slow_disk(cluster, delay):
    files = ExpectedFiles(cluster).write_files(count=1)
    slow_node = wait_until(lambda: find_leader(cluster), "etcd has a leader")
    delay_syncs(cluster, slow_node, delay)
    wait_until(lambda: find_leader(cluster) not in (None, slow_node), "another member leads")
    files.write_range("/later", 0, 100)
    files.verify_files()


def test_leadership_stays_if_all_disks_are_slow(cluster):
    leader = wait_until(lambda: find_leader(cluster), "etcd has a leader")
    for node in sorted(cluster.list_nodes("etcd"), key=lambda node: node == leader):
        delay_syncs(cluster, node, "100ms")
        time.sleep(1)
    time.sleep(OBSERVATION_SECONDS)
    assert "moving the leadership" not in read_metadata_logs(cluster)

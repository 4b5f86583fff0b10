"""The damage of one etcd member's database reaches no other member, and costs no intact copy."""

import json
import shutil

import pytest

from cluster.restores import take_backup
from cluster.test_etcd_members import (MARKER, damage_database, damage_journal_head,
                                       get_member_header, read_journal_head, wait_until_started)
from cluster.workloads import ExpectedFiles
from support.cluster import Cluster
from support.processes import wait_until

pytestmark = pytest.mark.etcd_disk

# Above etcd's --snapshot-count, so that a learner receives the leader's database and not its log.
RAFT_ENTRY_COUNT = 5200


@pytest.fixture
def files(start_cluster) -> ExpectedFiles:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.wait_until_etcd_is_healthy()
    files = ExpectedFiles(cluster)
    files.write_range(f"/{MARKER}", 0, 100)
    return files


def has_marker(cluster: Cluster, node: str) -> bool:
    endpoint = cluster.list_etcd_endpoints()[cluster.list_nodes("etcd").index(node)]
    return MARKER.encode() in cluster.run_etcdctl(
        "get", "--prefix", "leasefs/", endpoints=[endpoint], text=False, check=True).stdout


def restart_member(cluster: Cluster, node: str, is_emptied: bool = False) -> None:
    (cluster.wipe_disk if is_emptied else cluster.stop_node)(node)
    cluster.start_node(node)
    wait_until_started(cluster, node)
    cluster.wait_until_etcd_is_healthy()


def move_leader(cluster: Cluster, node: str) -> int:
    """Returns the Raft term in which `node` leads. An election on a busy machine can intervene."""
    endpoint = cluster.list_etcd_endpoints()[cluster.list_nodes("etcd").index(node)]

    def request_leadership() -> int:
        result = cluster.run_etcdctl("endpoint", "status", "-w", "json", endpoints=[endpoint])
        if result.returncode != 0:
            return 0
        status = json.loads(result.stdout)[0]["Status"]
        if status.get("leader") == status["header"]["member_id"]:
            return status["raftTerm"]
        cluster.run_etcdctl("move-leader", f"{status['header']['member_id']:x}")
        return 0

    return wait_until(request_leadership, f"{node} leads")


def test_learner_copies_no_damaged_leader(files: ExpectedFiles) -> None:
    cluster = files.cluster
    client = cluster.start_client()
    for index in range(RAFT_ENTRY_COUNT):
        client.make_directory(f"/directory{index}")
    move_leader(cluster, "etcd0")
    wait_until(lambda: damage_database(cluster, "etcd0"), "the entry is in the database")
    restart_member(cluster, "etcd1", is_emptied=True)
    assert [has_marker(cluster, node) for node in cluster.list_nodes("etcd")] == [False, True, True]
    restart_member(cluster, "etcd0")
    assert has_marker(cluster, "etcd0")


def test_leader_that_applies_no_entries_is_no_source(files: ExpectedFiles) -> None:
    cluster = files.cluster
    cluster.kill_nodes("mds0")  # Each append would replace the damaged value.

    def damage_latest_head() -> bool:
        damage_journal_head(cluster, "etcd0")
        return read_journal_head(cluster, "etcd0") == 1

    database_path = cluster.get_disk_path("etcd0") / "member/snap/db"
    wait_until(lambda: MARKER.encode() in database_path.read_bytes(), "the database has entries")
    wait_until(damage_latest_head, "the latest value has reached the database")
    term = move_leader(cluster, "etcd0")
    restart_member(cluster, "etcd1", is_emptied=True)
    wait_until(lambda: get_member_header(cluster, "etcd1").get("raft_term", 0) > term,
               "the damaged member has lost its leadership", timeout=30)
    assert read_journal_head(cluster, "etcd1") == read_journal_head(cluster, "etcd2") > 1


def test_only_intact_member_keeps_its_data_and_repairs_the_others(files: ExpectedFiles) -> None:
    """Release 0.3.0 could copy the damage of one member to a second one."""
    cluster = files.cluster
    for node in ("etcd0", "etcd1"):
        wait_until(lambda: damage_database(cluster, node), "the entry is in the database")
    restart_member(cluster, "etcd2")
    assert has_marker(cluster, "etcd2")
    for node in ("etcd0", "etcd1"):
        restart_member(cluster, node)
        assert has_marker(cluster, node)
    take_backup(cluster)
    files.verify_files()


def test_replaced_machine_does_not_displace_its_successor(files: ExpectedFiles) -> None:
    cluster = files.cluster
    disk_path = cluster.get_disk_path("etcd2")
    cluster.stop_node("etcd2")
    old_path = disk_path.rename(disk_path.with_name("old_machine"))
    cluster.start_node("etcd2")
    wait_until_started(cluster, "etcd2")
    cluster.wait_until_etcd_is_healthy()
    member_id = get_member_header(cluster, "etcd2")["member_id"]
    cluster.stop_node("etcd2")

    result = cluster.run_command("etcd", "run", "--config", cluster.directory / "etcd2/config.toml",
                                 "--data-dir", old_path, check=False, timeout=60)
    assert result.returncode == 1 and "has been replaced" in result.stderr, result.stderr
    assert f"{member_id:x}" in cluster.run_etcdctl("member", "list", check=True).stdout
    shutil.rmtree(old_path)

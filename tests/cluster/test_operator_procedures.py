"""The procedures of docs/operations.md, and the results of the commands that guide them."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, stop_data_servers, take_backup,
                              wait_until_fsck_passes)
from cluster.workloads import MIB
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until
from support.releases import get_release_binary

StartCluster = Callable[..., Cluster]


def stop_and_restore(cluster: Cluster, backup_path: Path) -> None:
    wait_until_fsck_passes(cluster)  # Every replica has applied every record.
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)


def start_data_servers(cluster: Cluster, *nodes: str) -> None:
    """Without `nodes`, starts all data servers."""
    nodes = nodes or cluster.list_nodes("ds")
    cluster.start_nodes(nodes)
    for node in nodes:
        cluster.wait_for_server_state(node, "up")


def test_fsck_tells_a_moved_file_from_a_deleted_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1, is_partitionable=True)
    for node in ("ds2", "ds3"):
        cluster.run_command("drain", node)
    for path in ("/moved", "/deleted"):
        cluster.run_command("put", "-", path, input="saved")
    for node in ("ds2", "ds3"):
        cluster.run_command("undrain", node)
    backup_path = take_backup(cluster)
    cluster.run_command("rm", "/deleted")
    for node in ("ds0", "ds1"):
        cluster.run_command("drain", node, "--wait")
    wait_until(lambda: not list(cluster.directory.glob("ds[01]/data/*.log")),
               "ds0 and ds1 store no replica")
    stop_and_restore(cluster, backup_path)
    # The partitions make the copies outlast fsck, as those of large files do.
    with cluster.partition_from_group("ds0", "ds"), cluster.partition_from_group("ds1", "ds"):
        start_data_servers(cluster)
        problems = cluster.run_json_command("fsck", check=False)["problems"]
    descriptions = {problem["subject"]: problem["description"] for problem in problems}
    assert descriptions.get("/moved") != descriptions["/deleted"]
    assert descriptions["/deleted"] == "stripe 0: no data server has its data"


def test_fsck_names_a_server_that_may_have_the_only_replica(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="saved")
    stop_and_restore(cluster, take_backup(cluster))
    cluster.wipe_disk("ds0")
    start_data_servers(cluster, "ds0")
    problem = cluster.run_json_command("fsck", check=False)["problems"][-1]
    assert problem["description"].endswith("ds1 cannot be inspected")


@pytest.mark.parametrize("is_abort_in_backup", [False, True])
def test_overwrite_that_may_have_been_marked_is_an_error_after_a_restore(
        start_cluster: StartCluster, is_abort_in_backup: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="older")
    backup_path = take_backup(cluster)
    client = cluster.start_client()
    client.open_file("/file", "w").write(0, b"newer")
    client.process.kill()
    wait_until(lambda: cluster.run_json_command("layout", "/file")["stripes"][0]["version"] == 2,
               "the stripe has the abort record")
    stop_and_restore(cluster, take_backup(cluster) if is_abort_in_backup else backup_path)
    start_data_servers(cluster)
    assert cluster.run_json_command("fsck", check=False)["incomplete_paths"] == ["/file"]
    assert cluster.run_command("get", "/file", "-", check=False).stdout == ""
    cluster.run_command("accept-loss", "/file")
    assert cluster.run_command("get", "/file", "-").stdout == "older"


def test_writer_in_the_backup_leaves_an_unreported_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/checkpoint", input="complete")
    client = cluster.start_client()
    file = client.open_file("/next", "w")
    file.write(0, b"head")
    file.sync()
    for _ in range(2):  # The second restore must not turn the unreported loss into a mark.
        backup_path = take_backup(cluster)
        wait_until_fsck_passes(cluster)
        stop_data_servers(cluster)
        client.process.kill()
        restore_backup(cluster, backup_path)
        start_data_servers(cluster)
        assert cluster.run_command("mv", "/next", "/checkpoint", check=False).returncode != 0
        assert cluster.run_command("get", "/next", "-").stdout == "head"


def test_file_of_an_evicted_writer_replaces_no_file_after_a_restore(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    cluster.run_command("put", "-", "/checkpoint", input="complete")
    file = cluster.start_client().open_file("/next", "w")
    file.write(0, b"head")
    file.sync()
    backup_path = take_backup(cluster)
    file.write(4, b"tail")
    [holder] = cluster.run_json_command("layout", "/next")["holders"]
    cluster.run_command("evict", holder["client_id"])
    wait_until(lambda: cluster.run_json_command("stat", "/next")["may_be_incomplete"],
               "/next has an unreported loss", timeout=20)
    time.sleep(1)  # The abort reaches the replicas.
    stop_and_restore(cluster, backup_path)
    start_data_servers(cluster)
    cluster.run_command("mv", "/next", "/checkpoint", check=False)
    assert cluster.run_command("get", "/checkpoint", "-").stdout == "complete"


def test_restore_keeps_a_file_that_was_open_in_a_snapshot_of_the_previous_release(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, snapshot_entries=200,
                            binary=get_release_binary("8280f62"))

    def read_manifest() -> str:
        return cluster.run_etcdctl("get", "--hex", "leasefs/manifest", check=True).stdout

    cluster.run_command("put", "-", "/file", input="saved")
    stop_and_restore(cluster, take_backup(cluster, "first.backup"))
    start_data_servers(cluster)
    client = cluster.start_client()
    with client.open_file("/file", "w") as file:
        manifest = read_manifest()
        while read_manifest() == manifest:
            client.make_directory(f"/directory{time.monotonic_ns()}")
        file.write(5, b" again")
    client.disconnect()
    cluster.binary = BINARY
    for node in ["mds0", *cluster.list_nodes("ds")]:
        cluster.reconfigure_node(node)
    stop_and_restore(cluster, take_backup(cluster, "second.backup"))
    start_data_servers(cluster)
    assert list(cluster.directory.glob("ds*/*/diverged-*.log")) == []
    assert cluster.run_command("get", "/file", "-").stdout == "saved again"


def test_restore_waits_for_servers_that_were_undrained(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"x" * MIB, striping={"stripe_count": 2})
    early_nodes, late_nodes = list_stripe_servers(cluster, "/file")
    for node in late_nodes:
        cluster.run_command("drain", node, "--wait")
    backup_path = take_backup(cluster)
    for node in late_nodes:
        cluster.run_command("undrain", node)
    client.write_file("/file", b"x" * 2 * MIB, offset=MIB)
    client.disconnect()
    stop_and_restore(cluster, backup_path)
    start_data_servers(cluster, *early_nodes)
    config_path = cluster.write_client_config(operation_timeout="15s")
    result = cluster.run_command("get", "--config", config_path, "/file", "-", check=False)
    zero_count = result.stdout.count("\0")
    assert zero_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="replicas store no record of an open or a close")
def test_writer_from_after_the_backup_leaves_an_unreported_loss(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/checkpoint", input="complete")
    cluster.run_command("put", "-", "/next", input="head")
    backup_path = take_backup(cluster)
    wait_until_fsck_passes(cluster)
    client = cluster.start_client()
    file = client.open_file("/next", "w")
    stop_data_servers(cluster)
    file.write(4, b"tail")
    client.process.kill()
    restore_backup(cluster, backup_path)
    start_data_servers(cluster)
    assert cluster.run_command("mv", "/next", "/checkpoint", check=False).returncode != 0


def test_restore_waits_for_servers_that_were_added(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    client.open_file("/file", "w", striping={"stripe_count": 1}).close()
    backup_path = take_backup(cluster)
    start_data_servers(cluster, "ds2", "ds3")
    for node in ("ds0", "ds1"):
        cluster.run_command("drain", node, "--wait")
    client.write_file("/file", b"saved")
    client.disconnect()
    stop_and_restore(cluster, backup_path)
    start_data_servers(cluster, "ds0", "ds1")
    config_path = cluster.write_client_config(operation_timeout="15s")
    result = cluster.run_command("get", "--config", config_path, "/file", "-", check=False)
    assert result.returncode != 0 or result.stdout == "saved"
    assert "ds2" in result.stderr and "ds3" in result.stderr
    start_data_servers(cluster, "ds2")
    assert cluster.run_command("get", "/file", "-").stdout == "saved"


def list_server_names(cluster: Cluster) -> list[str]:
    return sorted(server["name"] for server in cluster.get_status()["data_servers"])


def wait_until_listed(cluster: Cluster, *nodes: str) -> None:
    path = cluster.get_disk_path("ds0") / "servers"
    wait_until(lambda: path.exists() and all(node.encode() in path.read_bytes() for node in nodes),
               f"the server list of ds0 has {nodes}")


def remove_server(cluster: Cluster, node: str) -> None:
    cluster.run_command("drain", node, "--wait")
    cluster.run_command("remove", node)


def test_added_servers_can_be_declared_lost_after_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="saved")
    backup_path = take_backup(cluster)
    start_data_servers(cluster, "ds2", "ds3")
    wait_until_listed(cluster, "ds2", "ds3")
    stop_and_restore(cluster, backup_path)
    start_data_servers(cluster, "ds0", "ds1")
    cluster.run_command("put", "-", "/new", input="new")
    for node in ("ds2", "ds3"):
        remove_server(cluster, node)
    assert cluster.run_command("get", "/file", "-").stdout == "saved"
    assert list_server_names(cluster) == ["ds0", "ds1"]
    wait_until_fsck_passes(cluster)


@pytest.mark.parametrize("is_added_again", [False, True])
def test_restore_awaits_a_removed_server_only_if_it_was_added_again(
        start_cluster: StartCluster, is_added_again: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    wait_until_listed(cluster, "ds3")
    cluster.stop_node("ds0")  # Its list keeps ds3.
    remove_server(cluster, "ds3")
    cluster.stop_node("ds3")
    backup_path = take_backup(cluster)
    list_path = cluster.get_disk_path("ds1") / "servers"
    wait_until(lambda: b"ds3" not in list_path.read_bytes(), "ds1 has saved the removal")
    if is_added_again:
        start_data_servers(cluster, "ds3")
        wait_until(lambda: b"ds3" in list_path.read_bytes(), "ds1 has saved the addition")
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_data_servers(cluster, "ds0", "ds1", "ds2")
    assert ("ds3" in list_server_names(cluster)) == is_added_again

"""A restore marks the bytes that may be lost, and fsck identifies the files without data."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn,
                              stop_data_servers, take_backup, wait_until_fsck_passes)
from cluster.workloads import MIB, assert_same_bytes, expect_error, generate_bytes
from support.cluster import Cluster
from support.processes import wait_until

StartCluster = Callable[..., Cluster]


def restore_cluster(cluster: Cluster, backup_path: Path) -> None:
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds"))


def crash_writer(cluster: Cluster, offset: int) -> None:
    def get_version() -> int:
        return cluster.run_json_command("layout", "/file")["stripes"][0]["version"]

    expected_version = get_version() + 1
    client = cluster.start_client()
    client.open_file("/file", "w").write(offset, b"lost")
    client.process.kill()
    wait_until(lambda: get_version() == expected_version, "the stripe has the abort record")


def test_mark_covers_a_file_that_grew_after_the_backup(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="header")
    crash_writer(cluster, offset=4096)
    backup_path = take_backup(cluster)
    client = cluster.start_client()
    client.write_file("/file", b"tail", offset=8192)
    client.disconnect()
    restore_cluster(cluster, backup_path)
    with cluster.start_client().open_file("/file") as file, expect_error():
        file.read(4096, 1)


def test_get_refuses_a_restored_file_with_holes_and_an_unreported_loss(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    idle_client, client = cluster.start_client(), cluster.start_client()
    idle_client.open_file("/file", "w")
    backup_path = take_backup(cluster)
    client.write_file("/file", b"tail", offset=3 * MIB)
    client.disconnect()
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    idle_client.process.kill()
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds"))
    exit_status = cluster.run_command("get", "/file", "-", check=False).returncode
    assert exit_status != 0


def test_loss_that_was_accepted_before_the_backup_marks_no_file(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="older")
    backup_path = take_backup(cluster)
    crash_writer(cluster, offset=0)
    restore_cluster(cluster, backup_path)
    cluster.run_command("accept-loss", "/file")
    backup_path = take_backup(cluster)
    client = cluster.start_client()
    client.write_file("/file", b"rewritten")
    client.disconnect()
    restore_cluster(cluster, backup_path)
    assert cluster.run_command("get", "/file", "-").stdout == "rewritten"


@pytest.mark.parametrize("cause", ["abort", "uncommitted_batch"])
def test_accepted_loss_marks_no_file_whose_other_stripes_stay_unwritten(
        start_cluster: StartCluster, cause: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"older", striping={"stripe_count": 2, "stripe_unit": MIB})
    backup_path = take_backup(cluster)
    if cause == "abort":
        crash_writer(cluster, offset=0)
    else:
        client.open_file("/file", "w").write(0, generate_bytes(16 * MIB))
        wait_until(lambda: all(server["used_bytes"] > 8 * MIB
                               for server in cluster.get_status()["data_servers"]),
                   "the data servers store the batches")
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    client.process.kill()
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds"))
    assert cluster.run_json_command("fsck", check=False)["incomplete_paths"] == ["/file"]
    cluster.run_command("accept-loss", "/file")
    backup_path = take_backup(cluster)
    mount = cluster.mount()
    (mount.path / "file").write_text("rewritten")
    mount.unmount()
    time.sleep(2)  # The abort record of the uncommitted batches is appended.
    restore_cluster(cluster, backup_path)
    assert cluster.run_command("get", "/file", "-").stdout == "rewritten"


def test_accepted_partial_truncate_marks_no_file(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"a" * 4 * MIB, striping={"stripe_count": 2, "stripe_unit": MIB})
    backup_path = take_backup(cluster)
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    patterns = ("ds*/data/*-1.log", "ds*/data/*-1-*.seg")
    logs = {path: path.read_bytes() for pattern in patterns
            for path in cluster.directory.glob(pattern)}
    start_in_turn(cluster, cluster.list_nodes("ds"))
    with client.open_file("/file", "w") as file:
        file.truncate(MIB)
    client.disconnect()
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    for path, content in logs.items():  # Stripe 1 lacks the truncate.
        path.write_bytes(content)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds"))
    assert cluster.run_json_command("fsck", check=False)["incomplete_paths"] == ["/file"]
    cluster.run_command("accept-loss", "/file")
    accepted_text = cluster.run_command("get", "/file", "-").stdout
    backup_path = take_backup(cluster)
    client = cluster.start_client()
    client.write_file("/file", b"b")
    client.disconnect()
    restore_cluster(cluster, backup_path)
    assert_same_bytes(cluster.start_client().read_file("/file"),
                      b"b" + accepted_text[1:].encode(), "/file")


@pytest.mark.parametrize("steps, is_readable", [
    ("crash rewrite", True), ("crash truncate", True), ("crash accept", True),
    ("crash write_head", False), ("truncate crash", False), ("crash rewrite crash", False)])
def test_restore_marks_a_file_only_if_its_last_loss_remains(
        start_cluster: StartCluster, steps: str, is_readable: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"saved", striping={"stripe_count": 1})
    backup_path = take_backup(cluster)
    for step in steps.split():
        if step == "crash":
            crash_writer(cluster, offset=1)
        elif step == "accept":
            cluster.run_command("accept-loss", "/file")
        else:
            with client.open_file("/file", "w") as file:
                if step == "truncate":
                    file.truncate(0)
                file.write(0, b"s" if step == "write_head" else b"saved")
    client.disconnect()
    for node in list_stripe_servers(cluster, "/file")[0]:  # Copies must keep the loss status.
        cluster.run_command("drain", node, "--wait")
    restore_cluster(cluster, backup_path)
    result = cluster.run_command("get", "/file", "-", check=False)
    assert (result.returncode == 0, result.stdout) == (is_readable, "saved" if is_readable else "")


def test_fsck_ignores_a_stale_replica_of_a_deleted_file(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"older", striping={"stripe_count": 1})
    wait_until_fsck_passes(cluster)
    node = list_stripe_servers(cluster, "/file")[0][0]
    cluster.stop_node(node)
    cluster.run_command("drain", node, "--wait")
    client.write_file("/file", b"newer")
    client.disconnect()
    time.sleep(8)  # The metadata server trims the records.
    backup_path = take_backup(cluster)
    cluster.run_command("rm", "/file")
    restore_cluster(cluster, backup_path)
    [problem] = cluster.run_json_command("fsck", check=False)["problems"]
    assert "no data server has its data" in problem["description"]


def test_rewritten_file_of_a_killed_process_is_readable(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="older")
    backup_path = take_backup(cluster)
    mount = cluster.mount()
    subprocess.run(["sh", "-c", "exec 3>>$0; echo x >&3; kill -9 $$", mount.path / "file"])
    time.sleep(2)  # The abort record is appended.
    (mount.path / "file").write_text("rewritten")
    mount.unmount()
    restore_cluster(cluster, backup_path)
    assert cluster.run_command("get", "/file", "-").stdout == "rewritten"


def test_dense_file_with_an_aborted_writer_is_readable(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    data = generate_bytes(2 * MIB)
    client = cluster.start_client()
    client.write_file("/dense", data[:MIB], striping={"stripe_count": 2, "stripe_unit": MIB})
    client.disconnect()
    backup_path = take_backup(cluster)
    client = cluster.start_client()
    file = client.open_file("/dense", "w")
    file.write(MIB, generate_bytes(MIB))
    file.abort()
    client.write_file("/dense", data[MIB:], offset=MIB)
    wait_until(lambda: sum(stripe["version"] for stripe
                           in cluster.run_json_command("layout", "/dense")["stripes"]) >= 4,
               "both stripes have the abort record")
    client.disconnect()
    restore_cluster(cluster, backup_path)
    assert_same_bytes(cluster.start_client().read_file("/dense"), data, "/dense")


def test_get_copies_a_dense_restored_file_with_an_unreported_loss(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    idle_client, client = cluster.start_client(), cluster.start_client()
    client.write_file("/file", b"a" * MIB, striping={"stripe_count": 2, "stripe_unit": MIB})
    idle_client.open_file("/file", "w")
    backup_path = take_backup(cluster)
    client.write_file("/file", b"tail", offset=MIB)
    client.disconnect()
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    idle_client.process.kill()
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds"))
    assert cluster.run_json_command("stat", "/file")["may_be_incomplete"]
    assert_same_bytes(cluster.run_command("get", "/file", "-").stdout.encode(),
                      b"a" * MIB + b"tail", "/file")

"""Restores with data servers and disks that are late, stale, new, replaced or unreadable."""

import errno
import os
import shutil
import signal
import subprocess

import pytest

from cluster.restores import (StartCluster, create_file, finish_restore, get_file_id,
                              get_lost_causes, list_stripe_servers, recover_known_files,
                              restore_backup, restore_cluster, run_metadata_command, start_in_turn,
                              take_backup, wait_until_fsck_passes)
from cluster.workloads import MIB, ExpectedFiles, expect_error
from support.cluster import Cluster, get_server_status
from support.processes import wait_until
from support.users import needs_root

OPTIONS = {"metadata_servers": 1, "repair_delay": "1s"}


def expect_refused_finish(cluster: Cluster, *causes: str) -> None:
    def is_refused_for_causes() -> bool:
        result = run_metadata_command(cluster, "finish-restore", check=False)
        assert result.returncode != 0, result
        return all(cause in result.stderr for cause in causes)

    # A server that is still opening its disks is refused as not connected.
    wait_until(is_refused_for_causes, f"the refusal names {causes}")
    assert cluster.get_status()["is_restoring"]


def wait_until_listed(cluster: Cluster, node: str, listed_node: str) -> None:
    path = cluster.get_disk_path(node) / "servers"
    wait_until(lambda: path.exists() and listed_node.encode() in path.read_bytes(),
               f"the server list of {node} has {listed_node}")


@pytest.mark.parametrize("is_written", [False, True])
def test_newest_replicas_are_on_servers_that_the_backup_lacks(start_cluster: StartCluster,
                                                              is_written: bool) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=4)
    backup_path = take_backup(cluster)
    start_in_turn(cluster, ["ds2", "ds3"])
    wait_until_listed(cluster, "ds0", "ds3")
    for node in ("ds0", "ds1"):  # Both keep their replicas.
        wait_until_fsck_passes(cluster)
        cluster.stop_node(node)
        cluster.wait_until_healthy()
    if is_written:
        files.write_range("/file", 1000, 4 * MIB)
    wait_until_fsck_passes(cluster)

    restore_backup(cluster, backup_path)
    start_in_turn(cluster, ["ds0", "ds1"])
    expect_refused_finish(cluster, "ds2", "ds3")
    start_in_turn(cluster, ["ds2", "ds3"])
    finish_restore(cluster)
    assert recover_known_files(cluster) == (["/file"] if is_written else [])
    wait_until_fsck_passes(cluster)
    files.verify_without_each_server()


def test_drained_server_is_awaited_and_a_removed_one_is_not(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=1)
    for node in ("ds2", "ds3"):
        cluster.run_command("drain", node, "--wait")
    cluster.run_command("remove", "ds3")
    cluster.stop_node("ds3")
    wait_until(lambda: not any(b"ds3" in path.read_bytes()
                               for path in cluster.directory.glob("ds[012]/data/servers")),
               "the server lists lack ds3")
    restore_backup(cluster, take_backup(cluster))
    start_in_turn(cluster, ["ds0", "ds1"])
    expect_refused_finish(cluster, "1 data servers", "ds2")
    start_in_turn(cluster, ["ds2"])
    finish_restore(cluster)
    files.verify_files()


def test_abandoned_servers_keep_their_data_for_another_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 4 * MIB, stripe_count=4)
    backup_path = take_backup(cluster)
    file_id, late_nodes = get_file_id(cluster, "/file"), list_stripe_servers(cluster, "/file")[2]
    wait_until_fsck_passes(cluster)

    restore_cluster(cluster, backup_path, late_nodes)
    assert get_lost_causes(cluster) == {"/file": "incomplete"}
    cluster.run_command("lost-found", "recover", file_id, "/file")
    with cluster.start_client().open_file("/file") as file, expect_error() as caught:
        file.read(2 * MIB, 1)
    assert caught.value.errno == errno.EIO
    for node in late_nodes:
        cluster.run_command("cluster", "start", "--dir", cluster.directory, node, check=False)
        wait_until(lambda: "has missed restore 1" in cluster.read_log(node), f"{node} is refused")

    assert restore_cluster(cluster, backup_path)["lost_found_file_count"] == 0
    files.verify_without_each_server()


def test_abandoned_server_returns_with_an_empty_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=2)
    assert restore_cluster(cluster, take_backup(cluster), ["ds0"])["lost_found_file_count"] == 0
    files.write_range("/file0", 0, 5 * MIB)
    cluster.wipe_disk("ds0")
    start_in_turn(cluster, ["ds0"])
    files.verify_without_each_server()


@pytest.mark.parametrize("replaced_count", [1, 2])
def test_replaced_disks_give_no_zeros(start_cluster: StartCluster, replaced_count: int) -> None:
    cluster = start_cluster(data_servers=4, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=4)
    backup_path = take_backup(cluster)
    files.write_range("/file", 0, 4 * MIB)
    wait_until_fsck_passes(cluster)
    file_id, nodes = get_file_id(cluster, "/file"), list_stripe_servers(cluster, "/file")[1]
    cluster.kill_nodes("mds0")
    for node in nodes[:replaced_count]:
        cluster.wipe_disk(node)

    restore_cluster(cluster, backup_path)
    cluster.run_command("lost-found", "recover", file_id, "/file")
    if replaced_count == 1:
        files.verify_without_each_server()
    else:
        with cluster.start_client().open_file("/file") as file, expect_error() as caught:
            file.read(MIB, 1)
        assert caught.value.errno == errno.EIO


def test_disk_that_missed_a_restore_is_used_only_by_the_next(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, repair_delay="1h")
    first_path, second_path = (cluster.directory / "ds0" / name for name in ("data", "second"))
    cluster.reconfigure_node("ds0", data_dir=[str(first_path), str(second_path)])
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 8 * MIB, stripe_count=8)
    backup_path = take_backup(cluster)
    wait_until_fsck_passes(cluster)

    restore_backup(cluster, backup_path)
    absent_path = second_path.rename(second_path.with_name("absent"))
    second_path.mkdir()
    (second_path / "identity").write_bytes(b"damaged" * 2000)
    cluster.start_nodes(["ds0", "ds1"])
    expect_refused_finish(cluster, "ds0", str(second_path))
    assert finish_restore(cluster, "ds0")["lost_found_file_count"] == 0
    stored_files = {path.name: path.read_bytes() for path in absent_path.iterdir()}
    cluster.stop_node("ds0")
    shutil.rmtree(second_path)
    absent_path.rename(second_path)
    start_in_turn(cluster, ["ds0"])
    wait_until_fsck_passes(cluster)
    disks = get_server_status(cluster.get_status(), "ds0")["disks"]
    assert [disk["state"] for disk in disks] == ["up", "failed"]
    assert "missed a restore" in disks[1]["problem"]
    assert {name: (second_path / name).read_bytes() for name in stored_files} == stored_files

    assert restore_cluster(cluster, backup_path)["lost_found_file_count"] == 0
    disks = get_server_status(cluster.get_status(), "ds0")["disks"]
    assert [disk["state"] for disk in disks] == ["up", "up"]
    files.verify_without_each_server()


@needs_root
def test_unreadable_replica_postpones_the_end(start_cluster: StartCluster,
                                              request: pytest.FixtureRequest) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 1000, stripe_count=1)
    backup_path = take_backup(cluster)
    files.write_range("/file", 0, MIB)
    wait_until_fsck_passes(cluster)
    restore_backup(cluster, backup_path)
    paths = list(cluster.directory.glob("ds*/data/*.log"))
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", "--quiet", *paths]))
    for path in paths:
        subprocess.run(["mount", "--bind", "--read-only", path, path], check=True)

    cluster.start_nodes(cluster.list_nodes("ds"))
    expect_refused_finish(cluster, "cannot load log", paths[0].name)
    subprocess.run(["umount", "--lazy", *paths], check=True)
    finish_restore(cluster)
    assert recover_known_files(cluster) == ["/file"]
    files.verify_files()


def test_server_that_was_paused_during_a_restore_must_restart(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    backup_path = take_backup(cluster)
    cluster.pause_node("ds0")
    cluster.kill_nodes("mds0", "ds1")
    run_metadata_command(cluster, "restore", "--force", backup_path)
    cluster.start_nodes(["mds0", "ds1"])
    os.kill(cluster.get_pid("ds0"), signal.SIGCONT)

    wait_until(lambda: "restart it" in cluster.read_log("ds0"), "ds0 is refused", 30)
    expect_refused_finish(cluster, "ds0", "restart it")
    cluster.stop_node("ds0")
    start_in_turn(cluster, ["ds0"])
    finish_restore(cluster)
    files.verify_without_each_server()

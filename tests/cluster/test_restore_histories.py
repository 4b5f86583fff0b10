"""Several restores of one cluster, whose backups and replicas belong to different histories."""

import pytest

from cluster.restores import (StartCluster, create_file, finish_restore, get_file_id,
                              get_lost_causes, list_lost_files, recover_known_files, replace_etcd,
                              restore_backup, restore_cluster, run_metadata_command, start_in_turn,
                              stop_data_servers, take_backup, truncate_file, wait_until_fsck_passes,
                              wait_until_records_are_applied)
from cluster.workloads import MIB, ExpectedFiles
from support.cluster import Cluster
from support.processes import wait_until

OPTIONS = {"metadata_servers": 1, "repair_delay": "1s"}


@pytest.mark.parametrize("is_mistake_finished", [False, True])
def test_later_backup_undoes_the_restore_of_an_older_one(start_cluster: StartCluster,
                                                         is_mistake_finished: bool) -> None:
    cluster = start_cluster(data_servers=3, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=3, size=3 * MIB)
    older_path = take_backup(cluster, "older.backup")
    files.write_range("/checkpoint", 0, 9 * MIB)
    files.write_range("/file0", MIB, 4 * MIB)
    truncate_file(files, "/file1", MIB + 1)
    later_path = take_backup(cluster, "later.backup")
    wait_until_fsck_passes(cluster)

    restore_backup(cluster, older_path)
    cluster.start_nodes(cluster.list_nodes("ds"))
    if is_mistake_finished:
        assert finish_restore(cluster)["lost_found_file_count"] == 3
        cluster.run_command("put", "-", "/meanwhile", input="saved")
        meanwhile_id = get_file_id(cluster, "/meanwhile")
        start_in_turn(cluster, ["ds3"])
        cluster.run_command("drain", "ds0", "--wait")
        wait_until_fsck_passes(cluster)

    assert restore_cluster(cluster, later_path)["restored_file_count"] == 4
    assert list(list_lost_files(cluster)) == ([meanwhile_id] if is_mistake_finished else [])
    wait_until_fsck_passes(cluster)
    files.verify_without_each_server()


def test_backup_keeps_lost_found(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, snapshot_entries=5, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    backup_path = take_backup(cluster)
    files.write_range("/file0", 5, 3 * MIB)
    wait_until_fsck_passes(cluster)
    restore_backup(cluster, backup_path)
    restore_cluster(cluster, take_backup(cluster, "unfinished.backup"))
    lost_files = list_lost_files(cluster)
    restore_cluster(cluster, take_backup(cluster, "finished.backup"))
    assert list_lost_files(cluster) == lost_files
    assert recover_known_files(cluster) == ["/file0"]
    files.verify_without_each_server()


def test_disks_refuse_the_number_of_a_forgotten_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    backup_path = take_backup(cluster)
    restore_cluster(cluster, backup_path)
    files.write_range("/file0", 0, 2 * MIB)
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    cluster.kill_nodes("mds0")
    replace_etcd(cluster)

    restore_backup(cluster, backup_path)
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "ds0", check=False)
    wait_until(lambda: "--force --number 2" in cluster.read_log("ds0"), "ds0 is refused")
    result = run_metadata_command(cluster, "finish-restore", check=False)
    assert result.returncode != 0 and "--force --number 2" in result.stderr
    restore_backup(cluster, backup_path, "--number", 2)
    cluster.start_nodes(cluster.list_nodes("ds"))
    finish_restore(cluster)
    assert recover_known_files(cluster) == ["/file0"]
    files.verify_without_each_server()


@pytest.mark.parametrize("damaged_key", ["entry", "manifest"])
def test_second_restore_over_a_damaged_journal(start_cluster: StartCluster,
                                               damaged_key: str) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    backup_path = take_backup(cluster)
    restore_cluster(cluster, backup_path)
    cluster.kill_nodes("mds0")
    stop_data_servers(cluster)
    key = "leasefs/manifest"
    if damaged_key == "entry":
        head = cluster.run_etcdctl("get", "--print-value-only", "leasefs/head", check=True).stdout
        key = f"leasefs/entry/{head.strip()}"
    cluster.run_etcdctl("put", key, "damaged", check=True)

    result = run_metadata_command(cluster, "restore", "--force", backup_path)
    is_number_unknown = "the number of the last restore is unknown" in result.stderr
    assert is_number_unknown == (damaged_key == "manifest")
    if is_number_unknown:
        run_metadata_command(cluster, "restore", "--force", "--number", 2, backup_path)
    cluster.start_nodes(["mds0", *cluster.list_nodes("ds")])
    finish_restore(cluster)
    files.verify_files()


def fork_history(files: ExpectedFiles, first_commit_count: int) -> bytes:
    """Leaves commits to /file on ds0 alone, and restores the backup from before them without ds0.

    Returns the bytes of the last such commit.
    """
    cluster = files.cluster
    create_file(files, "/file", MIB, stripe_count=1)
    backup_content = files.contents["/file"].copy()
    backup_path = take_backup(cluster)
    wait_until_fsck_passes(cluster)
    cluster.stop_node("ds1")
    cluster.copy_disk("ds1")
    start_in_turn(cluster, ["ds1"])
    for _ in range(first_commit_count):
        files.write_range("/file", 0, MIB)
    wait_until_fsck_passes(cluster)
    cluster.restore_disk("ds1")
    assert restore_cluster(cluster, backup_path, ["ds0"])["restored_file_count"] == 1
    start_in_turn(cluster, ["ds2"])
    first_content, files.contents["/file"] = bytes(files.contents["/file"]), backup_content
    files.verify_files()
    return first_content


def has_diverged_bytes(cluster: Cluster, content: bytes) -> bool:
    [log_path] = cluster.get_disk_path("ds0").glob("diverged-*.log")
    output_path, log_bytes = cluster.directory / "exported", log_path.read_bytes()
    result = cluster.run_json_command("lost-found", "export", log_path, "--output", output_path)
    assert result["stored_bytes"] == len(content) and log_path.read_bytes() == log_bytes
    return output_path.read_bytes() == content


@pytest.mark.parametrize("is_backup_later", [False, True])
@pytest.mark.parametrize("first_commit_count", [1, 2, 3])
def test_later_history_wins_at_any_version_and_the_other_is_kept(
        start_cluster: StartCluster, first_commit_count: int, is_backup_later: bool) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    first_content = fork_history(files, first_commit_count)
    for _ in range(2):
        files.write_range("/file", 0, 1000)
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster) if is_backup_later else cluster.directory / "metadata.backup"

    assert restore_cluster(cluster, backup_path)["diverged_replica_count"] == 1
    assert recover_known_files(cluster) == ([] if is_backup_later else ["/file"])
    files.verify_without_each_server()
    assert has_diverged_bytes(cluster, first_content)


def test_replica_of_another_history_with_the_version_of_the_backup_does_not_match(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    first_content = fork_history(files, first_commit_count=1)
    files.write_range("/file", 0, 1000)
    wait_until_records_are_applied(cluster)

    restore_cluster(cluster, take_backup(cluster), ["ds1", "ds2"])
    assert get_lost_causes(cluster) == {"/file": "changed"}
    recover_known_files(cluster)
    assert cluster.start_client().read_file("/file") == first_content

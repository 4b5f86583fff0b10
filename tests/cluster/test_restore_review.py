"""Restores with surviving processes, unsaved records, stale stripes and conflicting histories."""

import contextlib
import errno
import os
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from applications.system_calls import open_descriptor
from applications.test_loss_states import RANK_ENVIRONMENT, refuse_write
from cluster.restores import (StartCluster, create_file, finish_restore, get_file_id,
                              list_lost_files, list_stripe_servers, recover_file,
                              recover_known_files, replace_etcd, restore_backup, restore_cluster,
                              run_metadata_command, start_in_turn, stop_data_servers, take_backup,
                              truncate_file, wait_until_fsck_passes, wait_until_records_are_applied)
from cluster.test_archive import (list_archive_files, read_journal_head, start_archiver,
                                  wait_until_archived)
from cluster.workloads import MIB, ExpectedFiles, assert_same_bytes, expect_error, generate_bytes
from support.cluster import Cluster
from support.processes import pause_process, wait_until

OPTIONS = {"metadata_servers": 1, "repair_delay": "1s"}
# A data server starts to write a record after this time.
RECORD_SAVE_SECONDS = 1
# For that write. The maintenance of an idle replica would also save the record, but after 5 s.
RECORD_WRITE_TIMEOUT_SECONDS = 3


def expect_recovery_with_unreadable_byte(cluster: Cluster, file_id: int, offset: int) -> None:
    assert list_lost_files(cluster)[file_id]["may_mix_versions"]
    cluster.run_command("lost-found", "recover", file_id, "/file")
    with cluster.start_client().open_file("/file") as file, expect_error() as caught:
        file.read(offset, 1)
    assert caught.value.errno == errno.EIO


def overwrite_and_kill(files: ExpectedFiles, size: int, nodes: list[str]) -> None:
    """The nodes end before they save the record of the commit."""
    data = generate_bytes(size)
    files.cluster.start_client().write_file("/file", data)
    files.cluster.kill_nodes(*nodes)
    files.record_write("/file", 0, data)


@pytest.mark.parametrize("change", ["growth", "writes", "creation"])
def test_surviving_mount_reads_later_commits(start_cluster: StartCluster, change: str) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files, path = ExpectedFiles(cluster), cluster.mount().path / "file"
    if change != "creation":
        files.write_range("/file", 0, 8192)
    backup_path = take_backup(cluster)
    if change == "growth":
        os.truncate(path, 9000)
    else:
        for _ in range(5):
            files.write_range("/file", 0, 8192)
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        os.read(descriptor, 9000)
        wait_until_records_are_applied(cluster)
        restore_cluster(cluster, backup_path)
        for file_id in list_lost_files(cluster):
            recover_file(cluster, file_id, "/file")
        assert path.read_bytes() == files.contents["/file"]
        for size in range(9000, 9004):
            files.write_range("/file", 0, size)
            assert path.read_bytes() == files.contents["/file"]


def export_saved_content(cluster: Cluster) -> bytes | None:
    """Returns the only file as the records on the disks define it, or None after an error."""
    directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    with contextlib.suppress(FileNotFoundError):
        for node in cluster.list_nodes("ds"):
            (directory / node).mkdir()
            for path in cluster.get_disk_path(node).glob("[0-9]*-*"):
                shutil.copy(path, directory / node / f"diverged-1-{path.name}")
        log_by_stripe = {path.name: path for path in directory.glob("*/*.log")}
        cluster.run_command("lost-found", "export", *log_by_stripe.values(),
                            "--output", directory / "output", check=False)
        return (directory / "output").read_bytes()
    return None


def test_commit_survives_a_crash_of_all_servers_after_a_second(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, **OPTIONS)
    files = ExpectedFiles(cluster)
    files.write_range("/file", 0, 1000)
    backup_path = take_backup(cluster)
    for _ in range(2):
        files.write_range("/file", 0, 6 * MIB)
    cluster.run_command("fsck")
    time.sleep(RECORD_SAVE_SECONDS)
    wait_until(lambda: export_saved_content(cluster) == files.contents["/file"],
               "the disks have the records", RECORD_WRITE_TIMEOUT_SECONDS)
    cluster.kill_nodes("mds0", *cluster.list_nodes("ds"))
    restore_cluster(cluster, backup_path)
    assert recover_known_files(cluster) == ["/file"]
    files.verify_without_each_server()


def test_wrong_backup_keeps_the_batches_of_a_later_commit(start_cluster: StartCluster) -> None:
    """The stopped servers have the version of the running ones, without the batches.

    They also have the highest ids, which the removal of surplus replicas prefers to keep.
    """
    cluster = start_cluster(data_servers=2, **OPTIONS)
    start_in_turn(cluster, ["ds2", "ds3"])
    for node in ("ds0", "ds1"):
        cluster.run_command("drain", node, "--wait")
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 8 * MIB, stripe_count=8)
    for node in ("ds0", "ds1"):
        cluster.run_command("undrain", node)
    wait_until_fsck_passes(cluster)
    older_path = take_backup(cluster)
    for node in ("ds2", "ds3"):
        cluster.stop_node(node)
        cluster.wait_until_healthy()
        wait_until_fsck_passes(cluster)
    overwrite_and_kill(files, 8 * MIB, ["mds0", *cluster.list_nodes("ds")])
    later_path = take_backup(cluster, "later.backup")

    restore_cluster(cluster, older_path)
    wait_until(lambda: len(list(cluster.directory.glob("ds*/data/*.log"))) == 2 * 8,
               "the surplus replicas are deleted")
    assert restore_cluster(cluster, later_path)["lost_found_file_count"] == 0
    files.verify_without_each_server()


def test_drain_after_a_wrong_backup_keeps_the_batches_of_a_single_replica(
        start_cluster: StartCluster) -> None:
    """Each stripe has a stale replica of the same version, which must not become the source."""
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 8 * MIB, stripe_count=8)
    wait_until_fsck_passes(cluster)
    older_path = take_backup(cluster)
    cluster.stop_node("ds0")
    start_in_turn(cluster, ["ds2"])
    cluster.wait_until_healthy()
    wait_until_fsck_passes(cluster)
    overwrite_and_kill(files, 8 * MIB, ["mds0", "ds1", "ds2"])
    later_path = take_backup(cluster, "later.backup")
    cluster.wipe_disk("ds2")

    restore_cluster(cluster, older_path)
    cluster.run_command("drain", "ds1", "--wait")
    wait_until(lambda: not list(cluster.get_disk_path("ds1").glob("*.log")), "ds1 has no replica")
    assert restore_cluster(cluster, later_path)["lost_found_file_count"] == 0
    files.verify_files()


def test_changed_file_has_a_later_modification_time(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    client = cluster.start_client()
    client.write_file("/file", b"older")
    backup_path = take_backup(cluster)
    client.write_file("/file", b"newer")
    write_time_ns = client.get_attributes("/file")["modify_time_ns"]
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    assert recover_known_files(cluster) == ["/file"]
    assert cluster.start_client().get_attributes("/file")["modify_time_ns"] >= write_time_ns


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_write_that_was_lost_after_the_backup_stays_unreadable(start_cluster: StartCluster,
                                                               is_in_backup: bool) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    mount = cluster.mount()
    if is_in_backup:
        (mount.path / "file").write_bytes(b"older")
    backup_path = take_backup(cluster)
    (mount.path / "file").write_bytes(b"saved")
    refuse_write(cluster, mount.path / "file", RANK_ENVIRONMENT)
    mount.unmount()
    file_id = get_file_id(cluster, "/file")
    wait_until_records_are_applied(cluster)

    restore_cluster(cluster, backup_path)
    expect_recovery_with_unreadable_byte(cluster, file_id, offset=2)
    cluster.run_command("accept-loss", "/file")
    assert cluster.start_client().read_file("/file") == b"saved"


@pytest.mark.parametrize("is_backup_later", [False, True])
def test_stripe_that_missed_a_truncate_is_unreadable(start_cluster: StartCluster,
                                                     is_backup_later: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1, repair_delay="1h")
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 2 * MIB, stripe_count=2)
    wait_until_fsck_passes(cluster)
    backup_path, file_id = take_backup(cluster), get_file_id(cluster, "/file")
    stale_node, lost_node = list_stripe_servers(cluster, "/file")[1]
    cluster.stop_node(stale_node)
    cluster.copy_disk(stale_node)
    start_in_turn(cluster, [stale_node])
    cluster.wait_until_healthy()
    truncate_file(files, "/file", 0)
    files.write_range("/file", 0, 2 * MIB)
    wait_until_fsck_passes(cluster)
    if is_backup_later:
        take_backup(cluster)
    cluster.kill_nodes("mds0")
    cluster.restore_disk(stale_node)

    restore_cluster(cluster, backup_path, [lost_node])
    expect_recovery_with_unreadable_byte(cluster, file_id, offset=MIB)


@pytest.mark.parametrize("later_commit_count", [0, 1])
@pytest.mark.parametrize("is_other_mirror_lost", [False, True])
def test_stripe_that_was_rolled_back_is_unreadable(
        start_cluster: StartCluster, later_commit_count: int, is_other_mirror_lost: bool) -> None:
    """Its replicas return with `later_commit_count` of the commits that follow the backup."""
    cluster = start_cluster(data_servers=4, metadata_servers=1, repair_delay="1h")
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 2 * MIB, stripe_count=2)
    wait_until_fsck_passes(cluster)
    backup_path, file_id = take_backup(cluster), get_file_id(cluster, "/file")
    for _ in range(later_commit_count):
        files.write_range("/file", 0, 2 * MIB)
        wait_until_fsck_passes(cluster)
    nodes = list_stripe_servers(cluster, "/file")[1]
    stale_nodes, lost_nodes = (nodes[:1], nodes[1:]) if is_other_mirror_lost else (nodes, [])
    for node in stale_nodes:
        cluster.stop_node(node)
        cluster.copy_disk(node)
        start_in_turn(cluster, [node])
        cluster.wait_until_healthy()
    files.write_range("/file", 0, 2 * MIB)
    wait_until_fsck_passes(cluster)
    cluster.kill_nodes("mds0")
    for node in stale_nodes:
        cluster.restore_disk(node)

    restore_cluster(cluster, backup_path, lost_nodes)
    expect_recovery_with_unreadable_byte(cluster, file_id, offset=MIB)


def test_commits_to_different_stripes_mix_no_versions(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1, repair_delay="1h")
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 3 * MIB, stripe_count=3)
    wait_until_fsck_passes(cluster)
    backup_path, file_id = take_backup(cluster), get_file_id(cluster, "/file")
    for offset in (0, MIB):
        files.write_range("/file", offset, 100)
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path, list_stripe_servers(cluster, "/file")[2][:1])
    assert not list_lost_files(cluster)[file_id]["may_mix_versions"]


def test_commit_that_only_some_stripes_have_saved_is_unreadable(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1, repair_delay="1h")
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 4 * MIB, stripe_count=4)
    wait_until_fsck_passes(cluster)
    backup_path, file_id = take_backup(cluster), get_file_id(cluster, "/file")
    overwrite_and_kill(files, 4 * MIB, list_stripe_servers(cluster, "/file")[0])
    time.sleep(RECORD_SAVE_SECONDS)

    restore_cluster(cluster, backup_path)
    if list_lost_files(cluster)[file_id]["may_mix_versions"]:
        expect_recovery_with_unreadable_byte(cluster, file_id, offset=0)
    else:  # The kill came too late.
        cluster.run_command("lost-found", "recover", file_id, "/file")
        assert_same_bytes(cluster.start_client().open_file("/file").read(0, MIB),
                          files.contents["/file"][:MIB], "stripe 0")


def test_replica_with_only_an_abort_record_replaces_no_data(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 4 * MIB, stripe_count=4)
    wait_until_fsck_passes(cluster)
    backup_path, late_nodes = take_backup(cluster), list_stripe_servers(cluster, "/file")[2]
    restore_cluster(cluster, backup_path, late_nodes)
    assert recover_known_files(cluster) == ["/file"]
    for node in late_nodes:
        cluster.run_command("drain", node)
    file = cluster.start_client().open_file("/file", "w")
    file.write(2 * MIB, b"aborted" * MIB)  # A stripe without batches gets no abort record.
    file.abort()
    wait_until(lambda: cluster.run_json_command("layout", "/file")["stripes"][2]["version"] == 1,
               "the absent stripe has the abort record")
    wait_until_records_are_applied(cluster)

    restore_cluster(cluster, backup_path)
    recover_known_files(cluster)
    files.verify_files()


def test_disks_of_two_restores_with_one_number_are_not_merged(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, **OPTIONS)
    backup_path, files = take_backup(cluster), ExpectedFiles(cluster)
    for abandoned_nodes in (["ds2", "ds3"], ["ds0", "ds1"]):
        stop_data_servers(cluster)
        cluster.kill_nodes("mds0")
        replace_etcd(cluster)
        restore_cluster(cluster, backup_path, abandoned_nodes)
        files.write_range("/file", 0, 1000)
        wait_until_records_are_applied(cluster)

    restore_backup(cluster, backup_path)
    start_in_turn(cluster, ["ds2", "ds3"])
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "ds0", check=False)
    wait_until(lambda: "another restore with the number 1" in cluster.read_log("ds0"),
               "ds0 is refused")
    finish_restore(cluster, "ds0", "ds1")
    [file_id] = list_lost_files(cluster)
    recover_file(cluster, file_id, "/file")
    files.verify_files()


def test_paused_archiver_appends_no_record_of_a_new_cluster(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    archiver = start_archiver(cluster)
    wait_until_archived(cluster)

    with pause_process(archiver.pid):
        archive_paths = list_archive_files(cluster)
        cluster.kill_nodes("mds0", *cluster.list_nodes("ds"))
        old_head = read_journal_head(cluster)
        replace_etcd(cluster)
        cluster.start_node("mds0")
        wait_until(lambda: read_journal_head(cluster) > old_head, "the new journal is longer")
        cluster.run_command("mkdir", "/of_the_new_cluster")
    assert archiver.wait(60) != 0
    assert list_archive_files(cluster) == archive_paths
    assert not any(b"of_the_new_cluster" in path.read_bytes() for path in archive_paths)


def test_restore_of_the_archive_names_the_file_before_a_mistake(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    start_archiver(cluster)
    older_path = take_backup(cluster)
    files = ExpectedFiles(cluster).write_files(count=2, size=MIB)
    wait_until_archived(cluster)
    archive_path = list_archive_files(cluster)[-1]
    restore_cluster(cluster, older_path)
    wait_until_archived(cluster)

    cluster.kill_nodes("mds0")
    result = run_metadata_command(cluster, "restore", "--force", archive_path.parent)
    assert f"name the file {archive_path}" in result.stderr
    restore_cluster(cluster, archive_path)
    files.verify_files()

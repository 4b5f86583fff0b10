"""Metadata servers that keep the metadata in RocksDB, with only the journal's tail in etcd."""

import re

import pytest

from cluster.restores import (finish_restore, replace_etcd, restore_cluster, run_metadata_command,
                              stop_data_servers, take_backup, wait_until_fsck_passes)
from cluster.workloads import ExpectedFiles
from formats.manifest import describe_tree
from formats.test_stored_clusters import load_journal_keys, open_fixture
from support.processes import wait_until

ON_DISK = {"metadata_on_disk": "true", "snapshot_entries": 10, "cache_size": "1M"}
MARKER = b"\xff\xff\xff\xffM"


def read_snapshot(cluster):
    return cluster.run_etcdctl("get", "--prefix", "leasefs/chunk/", text=False).stdout


def wait_until_only_disks_have_the_metadata(cluster):
    """Waits until etcd has trimmed every entry that exists now."""
    head = cluster.run_etcdctl("get", "leasefs/head", "--print-value-only").stdout.strip()
    wait_until(lambda: MARKER in read_snapshot(cluster)
               and not cluster.run_etcdctl("get", f"leasefs/entry/{head}", text=False).stdout,
               "etcd has only a marker and later entries")


def edit_config(cluster, node, key, new_line):
    path = cluster.directory / node / "config.toml"
    path.write_text(re.sub(f"(?m)^{key} = .*", new_line, path.read_text()))


def wait_for_standbys(cluster, count):
    cluster.wait_for_status(
        lambda status: sum(row["state"] == "standby"
                           for row in status["metadata_servers"]) == count,
        f"{count} standbys follow the journal")


@pytest.fixture
def files(start_cluster):
    files = ExpectedFiles(start_cluster(max_snapshot_size=0, **ON_DISK))
    files.write_files(count=3, size=1000)
    wait_until_only_disks_have_the_metadata(files.cluster)
    return files


def test_each_disk_is_replaced_in_turn(files):
    cluster = files.cluster
    for node in cluster.list_nodes("mds"):
        cluster.wipe_disk(node)
        cluster.start_node(node)
        wait_until(lambda: "loaded the" in cluster.read_log(node).partition("copying the")[2],
                   f"{node} has copied a checkpoint")
    wait_for_standbys(cluster, 2)
    files.verify_files()
    wait_until_fsck_passes(cluster)


@pytest.mark.parametrize("max_snapshot_size", ["0", "1M"])
def test_backup_restores_after_the_loss_of_etcd_and_all_disks(files, max_snapshot_size):
    cluster = files.cluster
    stop_data_servers(cluster)
    backup_path = take_backup(cluster)
    for node in cluster.list_nodes("mds"):
        cluster.wipe_disk(node)
        edit_config(cluster, node, "max_snapshot_size", f'max_snapshot_size="{max_snapshot_size}"')
    replace_etcd(cluster)
    assert restore_cluster(cluster, backup_path)["lost_found_file_count"] == 0
    wait_for_standbys(cluster, 2)
    files.verify_files()
    wait_until_fsck_passes(cluster)


def test_archive_has_the_checkpoint_and_later_files(files, work_directory):
    cluster = files.cluster
    archive_path = work_directory / "archive"
    archiver = cluster.start_command("metadata", "archive", archive_path, "--config",
                                     cluster.directory / "mds0/config.toml")
    wait_until(lambda: list(archive_path.glob("*.archive")), "the archive has a file")
    cluster.run_command("mkdir", "/later-directory")
    wait_until(lambda: any(b"later-directory" in path.read_bytes()
                           for path in archive_path.glob("*.archive")), "it has the change")
    archiver.kill()
    restore_cluster(cluster, archive_path)
    assert cluster.run_json_command("stat", "/later-directory")["type"] == "directory"
    files.verify_files()


def test_truncated_backup_changes_nothing(files):
    cluster = files.cluster
    backup_path = take_backup(cluster)
    backup_path.write_bytes(backup_path.read_bytes()[:-1])
    result = run_metadata_command(cluster, "restore", "--force", backup_path, check=False)
    assert "is not a usable backup" in result.stderr
    assert not (cluster.get_disk_path("mds0") / "restore").exists()
    files.verify_files()


def test_server_keeps_its_checkpoint_if_etcd_is_empty(files):
    cluster = files.cluster
    stop_data_servers(cluster)
    backup_path = take_backup(cluster)
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    replace_etcd(cluster)
    cluster.start_node("mds0")
    wait_until(lambda: "a journal that etcd does not have" in cluster.read_log("mds0"),
               "the server refuses the empty journal")
    cluster.kill_nodes("mds0")
    run_metadata_command(cluster, "restore", backup_path)
    cluster.start_nodes(cluster.list_nodes("mds") + cluster.list_nodes("ds"))
    finish_restore(cluster)
    files.verify_files()


def test_server_without_a_directory_names_the_setting(files):
    cluster = files.cluster
    cluster.kill_nodes("mds2")
    edit_config(cluster, "mds2", "data_dir", "")
    cluster.start_node("mds2")
    wait_until(lambda: "give this one a data_dir" in cluster.read_log("mds2"), "the server refuses")


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5, 6])
def test_journal_of_an_earlier_release_moves_to_the_disk(start_cluster, work_directory, version):
    def start_on_disk(**options):
        return start_cluster(**options, **ON_DISK)

    def load_metadata(cluster, fixture_directory):
        cluster.wipe_disk("mds0")
        load_journal_keys(cluster, fixture_directory)

    cluster, expected = open_fixture(start_on_disk, work_directory, version, load_metadata)
    wait_until(lambda: b"\xff\xff\xff\xffI" in read_snapshot(cluster), "etcd has an image")
    cluster.wipe_disk("mds0")
    cluster.start_node("mds0")
    cluster.wait_until_healthy()
    assert describe_tree(cluster.mount().path) == expected
    wait_until_fsck_passes(cluster)

"""The current build opens the clusters that generate_fixture.py has stored."""

import base64
import json
import shutil
import stat
from pathlib import Path

import pytest

from cluster.restores import finish_restore
from cluster.workloads import MIB, ExpectedFiles
from formats.manifest import describe_tree
from support.processes import wait_until

LOG_HEADER_SIZE = 4096


def load_journal_keys(cluster, fixture_directory):
    assert cluster.run_etcdctl("del", "--prefix", "leasefs/").returncode == 0
    for key, encoded_value in json.loads((fixture_directory / "journal.json").read_text()).items():
        value = base64.b64decode(encoded_value)
        # etcdctl takes an empty value only as an argument.
        result = cluster.run_etcdctl("put", key, *([] if value else [""]), input=value, text=False)
        assert result.returncode == 0, result.stderr


def restore_backup(cluster, fixture_directory):
    cluster.run_command("metadata", "restore", "--force", fixture_directory / "metadata.backup",
                        "--config", cluster.directory / "mds0/config.toml")


def open_fixture(start_cluster, work_directory, version, load_metadata):
    """Returns the running cluster, and the expected result of describe_tree()."""
    fixture_directory = work_directory / "fixture"
    shutil.unpack_archive(Path(__file__).with_name(f"version_{version}.tar.xz"), fixture_directory)
    cluster = start_cluster(data_servers=3, metadata_servers=1, repair_delay="1h")
    data_servers = cluster.list_nodes("ds")
    cluster.kill_nodes("mds0", *data_servers)
    for node in data_servers:
        shutil.rmtree(cluster.get_disk_path(node))
        (fixture_directory / node).rename(cluster.get_disk_path(node))
    load_metadata(cluster, fixture_directory)
    cluster.start_all_nodes()
    if load_metadata is restore_backup:
        assert finish_restore(cluster)["lost_found_file_count"] == 0
    cluster.wait_until_healthy()
    return cluster, json.loads((fixture_directory / "manifest.json").read_text())


@pytest.mark.parametrize("load_metadata", [load_journal_keys, restore_backup])
@pytest.mark.parametrize("version", [1, 2, 3, 4, 5, 6, 7])
def test_stored_cluster_has_its_content_on_every_mirror(
        start_cluster, work_directory, version, load_metadata):
    cluster, expected = open_fixture(start_cluster, work_directory, version, load_metadata)
    data_servers = cluster.list_nodes("ds")
    wait_until(lambda: cluster.run_command("fsck", check=False).returncode == 0, "fsck passes")
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0
    for node in data_servers:
        cluster.kill_nodes(node)
        mount = cluster.mount()
        assert describe_tree(mount.path) == expected, f"without {node}"
        mount.unmount()
        cluster.start_node(node)
        cluster.wait_until_healthy()

    files = {status.st_ino: status for status in map(Path.lstat, cluster.mount().path.rglob("*"))}
    (usage,) = cluster.run_json_command("quota", "show", "--directory", "/")["quotas"]
    assert usage["file_count"] == len(files)
    charged_block_count = sum(status.st_blocks for status in files.values()
                              if stat.S_ISREG(status.st_mode))
    assert 0 <= charged_block_count * 512 - usage["used_bytes"] < 512 * len(files)

    client = cluster.start_client()
    client.write_file("/recent/abandoned", b"later", offset=2000)
    assert client.read_file("/recent/abandoned")[100:] == bytes(1900) + b"later"
    assert cluster.run_json_command("stat", "/settled/abandoned")["lost_transaction_count"] == 1


def test_logs_of_version_1_are_evacuated_through_crashes(start_cluster, work_directory):
    cluster, _ = open_fixture(start_cluster, work_directory, 1, load_journal_keys)
    data_servers = cluster.list_nodes("ds")
    files = ExpectedFiles(cluster)
    paths = ["/settled/striped", "/recent/striped", "/settled/overlapping"]
    first_segments = []
    for path in paths:
        files.contents[path] = bytearray(cluster.start_client().read_file(path))
        file_id = cluster.start_client().get_attributes(path)["file_id"]
        for node in data_servers:
            first_segments += cluster.get_disk_path(node).glob(f"{file_id}-*.log")
    for node in data_servers:
        for path in paths:
            files.write_range(path, MIB, 6 * MIB)
        cluster.kill_nodes(node)
        cluster.start_node(node)
    wait_until(lambda: all(path.stat().st_size == LOG_HEADER_SIZE for path in first_segments),
               "the stored bytes have moved to new segments")
    files.verify_without_each_server()
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0
    cluster.run_command("fsck")

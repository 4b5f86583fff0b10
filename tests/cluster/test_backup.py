"""`leasefs metadata backup` and `restore`, as docs/operations.md describes them."""

import os
import time

import pytest

from cluster.workloads import MIB, ExpectedFiles
from support.processes import wait_until


def run_metadata_command(cluster, *arguments, **options):
    return cluster.run_command("metadata", *arguments, "--config",
                               cluster.directory / "mds0/config.toml", **options)


def put_random_file(cluster, remote_path):
    content = os.urandom(5_000_000)
    local_path = cluster.directory / "upload"
    local_path.write_bytes(content)
    cluster.run_command("put", local_path, remote_path)
    return content


def get_file(cluster, remote_path):
    local_path = cluster.directory / "download"
    cluster.run_command("get", remote_path, local_path)
    return local_path.read_bytes()


def replace_etcd(cluster):
    members = cluster.list_nodes("etcd")
    for node in members:
        cluster.wipe_disk(node)
        cluster.run_command("etcd", "init", "--config", cluster.directory / node / "config.toml")
    for node in members:
        cluster.start_node(node)


def take_backup(cluster):
    backup_path = cluster.directory / "metadata.backup"
    run_metadata_command(cluster, "backup", backup_path)
    return backup_path


def restore_backup(cluster, backup_path, *arguments):
    """Leaves the data servers stopped."""
    cluster.kill_nodes(*cluster.list_nodes("mds"), *cluster.list_nodes("ds"))
    run_metadata_command(cluster, "restore", "--force", *arguments, backup_path)
    cluster.start_nodes(cluster.list_nodes("mds"))


def test_restore_finds_replicas_that_moved_after_the_backup(start_cluster):
    cluster = start_cluster(data_servers=2)
    files = ExpectedFiles(cluster).write_files(count=2)
    backup_path = take_backup(cluster)
    cluster.start_nodes(["ds2", "ds3"])
    for node in ("ds0", "ds1"):
        cluster.run_command("drain", node, "--wait")
    files.write_range("/file0", 9 * MIB, 3 * MIB)
    cluster.run_command("fsck")  # Waits until every replica has applied the commit.
    for node in ("ds2", "ds3"):
        cluster.stop_node(node)

    restore_backup(cluster, backup_path)
    cluster.start_nodes(cluster.list_nodes("ds"))
    wait_until(lambda: cluster.run_command("fsck", check=False).returncode == 0, "fsck passes")
    files.verify_without_each_server()


@pytest.mark.parametrize("shutdown", ["clean", "crash"])
def test_writes_after_a_restore_replace_those_after_the_backup(cluster, shutdown):
    files = ExpectedFiles(cluster)
    files.write_range("/file", 0, 1000)
    backup_path = take_backup(cluster)
    for _ in range(2):
        files.write_range("/file", 0, 6 * MIB)  # Reaches stripes that are empty in the backup.
    cluster.run_command("fsck")
    if shutdown == "clean":
        for node in cluster.list_nodes("ds"):
            cluster.stop_node(node)
    else:
        time.sleep(1)  # A restore may lack only the commits of the last second.

    restore_backup(cluster, backup_path)
    cluster.start_nodes(cluster.list_nodes("ds"))
    cluster.wait_until_healthy()
    files.verify_files()
    files.write_range("/file", 500, 4 * MIB)
    files.write_range("/file", 8 * MIB, 1000)
    files.verify_without_each_server()


def test_second_restore_of_a_backup_needs_a_higher_number(cluster):
    files = ExpectedFiles(cluster).write_files(count=1)
    backup_path = take_backup(cluster)
    restore_backup(cluster, backup_path)
    cluster.start_nodes(cluster.list_nodes("ds"))
    cluster.wait_until_healthy()
    files.write_files(count=2)

    restore_backup(cluster, backup_path)
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "ds0", check=False)
    wait_until(lambda: "--force --number 2" in cluster.read_log("ds0"), "ds0 is refused")
    restore_backup(cluster, backup_path, "--number", "2")
    cluster.start_nodes(cluster.list_nodes("ds"))
    cluster.wait_until_healthy()
    del files.contents["/file1"]
    files.write_range("/file0", 0, 10 * MIB)
    files.write_range("/new", 5 * MIB, 1000)
    files.verify_files()


def test_restore_into_a_new_etcd_cluster(start_cluster):
    cluster = start_cluster(snapshot_entries=10)
    backup_path = cluster.directory / "metadata.backup"
    contents = {f"/file{index}": put_random_file(cluster, f"/file{index}") for index in range(5)}
    run_metadata_command(cluster, "backup", backup_path)
    put_random_file(cluster, "/undone")

    cluster.kill_nodes(*cluster.list_nodes())
    replace_etcd(cluster)
    run_metadata_command(cluster, "restore", backup_path)
    cluster.start_all_nodes()

    assert "undone" not in cluster.run_command("ls", "/").stdout
    contents["/new"] = put_random_file(cluster, "/new")
    for path, content in contents.items():
        assert get_file(cluster, path) == content, path
    wait_until(lambda: cluster.run_command("fsck", check=False).returncode == 0, "fsck passes")


def test_restore_refuses_a_damaged_file_and_a_live_cluster(cluster):
    backup_path = take_backup(cluster)
    content = put_random_file(cluster, "/kept")
    damaged_path = cluster.directory / "damaged.backup"
    damaged_path.write_bytes(backup_path.read_bytes()[:-1])

    for arguments, cause in [([backup_path], "--force"), (["--force", backup_path], "is running"),
                             (["--force", damaged_path], "checksum")]:
        result = run_metadata_command(cluster, "restore", *arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr
    assert get_file(cluster, "/kept") == content


def test_data_servers_keep_their_data_when_the_metadata_is_lost(cluster):
    backup_path = cluster.directory / "metadata.backup"
    content = put_random_file(cluster, "/kept")
    run_metadata_command(cluster, "backup", backup_path)
    cluster.kill_nodes(*cluster.list_nodes())
    replace_etcd(cluster)
    cluster.start_node("mds0")
    cluster.get_active_metadata_server()
    for node in cluster.list_nodes("ds"):
        cluster.run_command("cluster", "start", "--dir", cluster.directory, node, check=False)

    cluster.run_command("cluster", "down", "--dir", cluster.directory)
    for node in cluster.list_nodes("etcd"):
        cluster.start_node(node)
    run_metadata_command(cluster, "restore", "--force", backup_path)
    cluster.start_all_nodes()
    assert get_file(cluster, "/kept") == content

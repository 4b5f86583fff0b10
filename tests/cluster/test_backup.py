"""`leasefs metadata backup` and `restore`, as docs/recovery.md describes them."""

import os

from cluster.restores import (finish_restore, replace_etcd, restore_cluster, run_metadata_command,
                              take_backup, wait_until_fsck_passes)
from cluster.workloads import ExpectedFiles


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


def test_restore_finds_replicas_that_moved_after_the_backup(start_cluster):
    cluster = start_cluster(data_servers=2)
    files = ExpectedFiles(cluster).write_files(count=2)
    backup_path = take_backup(cluster)
    cluster.start_nodes(["ds2", "ds3"])
    for node in ("ds0", "ds1"):
        cluster.run_command("drain", node, "--wait")
    wait_until_fsck_passes(cluster)

    assert restore_cluster(cluster, backup_path)["restored_file_count"] == 2
    wait_until_fsck_passes(cluster)
    files.verify_without_each_server()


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
    finish_restore(cluster)

    assert "undone" not in cluster.run_command("ls", "/").stdout
    contents["/new"] = put_random_file(cluster, "/new")
    for path, content in contents.items():
        assert get_file(cluster, path) == content, path
    wait_until_fsck_passes(cluster)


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
    finish_restore(cluster)
    assert get_file(cluster, "/kept") == content

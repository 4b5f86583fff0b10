"""`leasefs metadata backup` and `restore`, as docs/operations.md describes them."""

import os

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
    backup_path = cluster.directory / "metadata.backup"
    run_metadata_command(cluster, "backup", backup_path)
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

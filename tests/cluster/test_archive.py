"""`leasefs metadata archive`, and restores from its directory."""

import subprocess
import time
from pathlib import Path

from cluster.restores import (StartCluster, finish_restore, list_lost_files, replace_etcd,
                              restore_backup, restore_cluster, run_metadata_command, take_backup,
                              wait_until_fsck_passes)
from cluster.workloads import MIB, ExpectedFiles
from support.cluster import Cluster
from support.processes import pause_process, wait_until


def list_archive_files(cluster: Cluster) -> list[Path]:
    return sorted(cluster.directory.glob("archive/*.archive"))


def start_archiver(cluster: Cluster) -> subprocess.Popen:
    known_files = set(list_archive_files(cluster))
    process = cluster.start_command("metadata", "archive", cluster.directory / "archive",
                                    "--config", cluster.directory / "mds0/config.toml")
    wait_until(lambda: set(list_archive_files(cluster)) - known_files, "the archive has a new file")
    return process


def wait_until_archived(cluster: Cluster) -> str:
    """Creates a directory, and waits for its record. Returns its name."""
    name = f"marker{time.monotonic_ns()}"
    cluster.run_command("mkdir", f"/{name}")
    wait_until(lambda: name.encode() in list_archive_files(cluster)[-1].read_bytes(),
               f"the archive has {name}", timeout=30)
    return name


def read_journal_head(cluster: Cluster) -> int:
    """Returns the index of the last entry, or 0 for an empty journal."""
    result = cluster.run_etcdctl("get", "leasefs/head", "--print-value-only", check=True)
    return int(result.stdout or 0)


def wait_until_next_entries_are_trimmed(cluster: Cluster) -> None:
    """A read that a paused archiver has in flight may still return the first few of them."""
    index = read_journal_head(cluster) + 5
    wait_until(lambda: read_journal_head(cluster) >= index, f"the journal has entry {index}")
    wait_until(lambda: not cluster.run_etcdctl("get", "--keys-only", f"leasefs/entry/{index:020}",
                                               check=True).stdout, f"entry {index} is trimmed")


def test_archive_outlasts_faults_and_restores_every_file(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=2, snapshot_entries=10)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    archiver = start_archiver(cluster)
    result = run_metadata_command(cluster, "archive", cluster.directory / "archive", check=False)
    assert result.returncode != 0 and "another process" in result.stderr

    active_node = cluster.get_active_metadata_server()
    cluster.kill_nodes(active_node)
    files.write_range("/after_failover", 0, 3 * MIB)
    cluster.kill_nodes(*cluster.list_nodes("etcd"))
    cluster.start_nodes([*cluster.list_nodes("etcd"), active_node])
    files.write_range("/after_etcd_restart", 0, 3 * MIB)
    wait_until_archived(cluster)
    for index in range(3):
        last_file = list_archive_files(cluster)[-1]
        with pause_process(archiver.pid):
            wait_until_next_entries_are_trimmed(cluster)
            files.write_range(f"/during_pause{index}", 0, MIB)
        wait_until(lambda: list_archive_files(cluster)[-1] != last_file, "a new file is started")
    files.write_range("/file0", 100, 5 * MIB)
    wait_until_archived(cluster)
    archive_files = list_archive_files(cluster)
    assert len(archive_files) == 2

    cluster.kill_nodes(*cluster.list_nodes())
    replace_etcd(cluster)
    run_metadata_command(cluster, "restore", cluster.directory / "archive")
    cluster.start_all_nodes()
    assert finish_restore(cluster)["lost_found_file_count"] == 0
    files.verify_files()
    wait_until_archived(cluster)
    assert archiver.poll() is None and list_archive_files(cluster)[:2] == archive_files


def test_archive_undoes_the_restore_of_an_old_backup(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    start_archiver(cluster)
    old_path = take_backup(cluster)
    files = ExpectedFiles(cluster).write_files(count=2, size=3 * MIB)
    wait_until_archived(cluster)
    wait_until_fsck_passes(cluster)
    [archive_path] = list_archive_files(cluster)

    restore_backup(cluster, old_path)
    time.sleep(3)
    assert list_archive_files(cluster) == [archive_path]  # An unfinished restore is not archived.
    cluster.start_nodes(cluster.list_nodes("ds"))
    finish_restore(cluster)
    wait_until_archived(cluster)
    restore_cluster(cluster, archive_path)
    assert not list_lost_files(cluster)
    files.verify_files()


def test_torn_archive_restores_its_intact_part(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    archiver = start_archiver(cluster)
    kept_name, torn_name = wait_until_archived(cluster), wait_until_archived(cluster)
    archiver.kill()
    archiver.wait()
    [path] = list_archive_files(cluster)
    content = path.read_bytes()
    cluster.kill_nodes("mds0")

    path.write_bytes(content[:20])
    for source, cause in [(path.parent, "not a usable backup"), (cluster.directory, "no file")]:
        result = run_metadata_command(cluster, "restore", "--force", source, check=False)
        assert result.returncode != 0 and cause in result.stderr
    path.write_bytes(content[:content.index(torn_name.encode())])
    restore_cluster(cluster, path.parent)
    assert [entry["name"] for entry in cluster.run_json_command("ls", "/")["entries"]] == [
        kept_name]


def test_new_cluster_in_an_emptied_etcd_is_not_archived(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    archiver = start_archiver(cluster)
    wait_until(lambda: read_journal_head(cluster) > 50, "the journal is longer than a new one")
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    wait_until_archived(cluster)
    cluster.kill_nodes(*cluster.list_nodes())
    archived = {path: path.read_bytes() for path in list_archive_files(cluster)}
    replace_etcd(cluster)
    cluster.start_node("mds0")

    assert archiver.wait(60) != 0
    assert "restore the archive" in cluster.get_client_log_path("metadata").read_text()
    assert {path: path.read_bytes() for path in list_archive_files(cluster)} == archived
    restore_cluster(cluster, cluster.directory / "archive")
    files.verify_files()


def test_archive_continues_its_file_after_a_failover(start_cluster: StartCluster) -> None:
    """A new file begins with a copy of all metadata, during which the archive would lag."""
    cluster = start_cluster(data_servers=2, metadata_servers=2)
    start_archiver(cluster)
    wait_until_archived(cluster)
    archive_files = list_archive_files(cluster)
    cluster.kill_nodes(cluster.get_active_metadata_server())
    name = wait_until_archived(cluster)
    assert list_archive_files(cluster) == archive_files
    restore_cluster(cluster, cluster.directory / "archive")
    cluster.run_command("stat", f"/{name}")

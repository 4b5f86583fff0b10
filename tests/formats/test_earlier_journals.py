"""Journals, backups and restores that an earlier release has left unfinished."""

import os
import random
import time
from pathlib import Path

import pytest

from cluster.restores import (StartCluster, list_lost_files, recover_file,
                              recover_known_files, restore_backup, restore_cluster, start_in_turn,
                              stop_data_servers, take_backup, truncate_file, wait_until_fsck_passes)
from cluster.workloads import MIB, ExpectedFiles, generate_bytes
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until
from support.releases import get_release_binary

LAST_FORMAT_5_RELEASE = "071fcf7"


class MountedFiles(ExpectedFiles):
    """Writes through a mount, because the library client is always of the current release."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.mount = cluster.mount()

    def get_local_path(self, path: str) -> Path:
        return self.mount.path / path.lstrip("/")

    def write_range(self, path: str, offset: int, length: int) -> None:
        data = generate_bytes(length)
        descriptor = os.open(self.get_local_path(path), os.O_WRONLY | os.O_CREAT, 0o644)
        assert os.pwrite(descriptor, data, offset) == length
        os.close(descriptor)
        self.record_write(path, offset, data)

    def truncate_file(self, path: str, size: int) -> None:
        os.truncate(self.get_local_path(path), size)
        self.contents[path] = self.contents[path][:size].ljust(size, b"\0")

    def take_expected_files(self) -> ExpectedFiles:
        self.mount.unmount()
        files = ExpectedFiles(self.cluster)
        files.contents = self.contents
        return files


def start_release(start_cluster: StartCluster, commit: str, **options: object) -> Cluster:
    return start_cluster(data_servers=3, metadata_servers=1, binary=get_release_binary(commit),
                         **options)


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("crashed_prefix", ["mds", "ds"])
def test_commits_with_untrimmed_records_survive(start_cluster: StartCluster, crashed_prefix: str,
                                                is_restored: bool) -> None:
    """Each change of the mode or the size makes that release add records that its journal omits."""
    cluster = start_release(start_cluster, LAST_FORMAT_5_RELEASE)
    mounted = MountedFiles(cluster)
    for step in range(5):
        for path in ("/settled", "/recent"):
            mounted.write_range(path, step * 700_000, 2 * MIB)
            mounted.get_local_path(path).chmod(0o600 + step)
            mounted.truncate_file(path, (5 if step % 2 else 2) * MIB)
    wait_until_fsck_passes(cluster)
    for step in range(3):
        mounted.get_local_path("/recent").chmod(0o640 + step)
        mounted.truncate_file("/recent", MIB + step)
        mounted.write_range("/recent", MIB // 2, (step + 1) * MIB)
    mounted.write_range("/new", MIB, 1000)
    mounted.write_range("/new", 0, 1000)
    files = mounted.take_expected_files()
    cluster.kill_nodes(*cluster.list_nodes(crashed_prefix))
    cluster.kill_nodes("mds0")
    stop_data_servers(cluster)

    cluster.binary = BINARY
    if is_restored:
        assert restore_cluster(cluster, take_backup(cluster))["lost_found_file_count"] == 0
    else:
        cluster.start_all_nodes()
    files.verify_files()
    for path in files.contents:
        files.write_range(path, 1000, 3 * MIB)
    files.verify_without_each_server()
    wait_until_fsck_passes(cluster)


@pytest.mark.parametrize("crash_delay", [0, 0.6])
def test_commit_that_no_replica_has_saved_survives(start_cluster: StartCluster,
                                                   crash_delay: float) -> None:
    """The replicas save the first commit's records after a second; the delay includes the trim."""
    cluster = start_release(start_cluster, LAST_FORMAT_5_RELEASE)
    mounted = MountedFiles(cluster)
    mounted.get_local_path("/file").touch()
    mounted.get_local_path("/file").chmod(0o600)
    mounted.write_range("/file", 0, 1000)
    time.sleep(1.1)
    mounted.write_range("/file", 500, 1000)
    time.sleep(crash_delay)
    cluster.kill_nodes("mds0", *cluster.list_nodes("ds"))
    mounted.mount.process.kill()
    files = mounted.take_expected_files()

    cluster.binary = BINARY
    cluster.start_all_nodes()
    files.verify_files()


def change_file_at_random(mounted: MountedFiles, generator: random.Random, path: str) -> None:
    choice = generator.random()
    if choice < 0.2:
        mounted.get_local_path(path).chmod(generator.choice([0o600, 0o640, 0o644]))
    elif choice < 0.3:
        mounted.get_local_path("/directory").chmod(generator.choice([0o700, 0o750, 0o755]))
    elif choice < 0.35:
        for _ in range(50):
            mounted.truncate_file(path, len(mounted.contents[path]) + 1)
    elif choice < 0.5:
        mounted.truncate_file(path, generator.randrange(MIB))
    else:
        mounted.write_range(path, generator.randrange(MIB), generator.randint(1, 200_000))


@pytest.mark.parametrize("seed", range(6))
def test_crash_at_a_random_time_before_the_upgrade_loses_nothing(start_cluster: StartCluster,
                                                                 is_soak: bool, seed: int) -> None:
    seed = random.randrange(1 << 32) if is_soak else seed
    print(f"seed {seed}")
    generator = random.Random(seed)
    cluster = start_release(start_cluster, LAST_FORMAT_5_RELEASE, stripe_unit="256K",
                            snapshot_entries=generator.choice([50, 20_000]))
    mounted = MountedFiles(cluster)
    mounted.get_local_path("/directory").mkdir()
    paths = [f"/directory/file{index}" for index in range(4)]
    for path in paths:
        mounted.write_range(path, 0, 1000)
    deadline = time.monotonic() + generator.uniform(1, 4)
    while time.monotonic() < deadline:
        change_file_at_random(mounted, generator, generator.choice(paths))
    node_groups = [["mds0"], cluster.list_nodes("ds")]
    generator.shuffle(node_groups)
    for nodes in node_groups:
        time.sleep(generator.choice([0, generator.uniform(0, 1.5)]))
        cluster.kill_nodes(*nodes)
    mounted.mount.process.kill()
    files = mounted.take_expected_files()

    cluster.binary = BINARY
    if seed % 3 == 0:
        assert restore_cluster(cluster, take_backup(cluster))["lost_found_file_count"] == 0
    else:
        cluster.start_all_nodes()
    files.verify_files()
    wait_until_fsck_passes(cluster)


@pytest.mark.parametrize("commit", ["abdb37c", "8280f62", LAST_FORMAT_5_RELEASE])
def test_files_from_after_an_old_backup_can_be_recovered(start_cluster: StartCluster,
                                                         commit: str) -> None:
    """Their replicas do not store the striping."""
    cluster = start_release(start_cluster, commit, stripe_unit="300000")
    mounted = MountedFiles(cluster)
    mounted.write_range("/changed", 0, MIB)
    backup_path = take_backup(cluster)
    mounted.write_range("/changed", 1000, 2 * MIB)
    mounted.write_range("/small", 0, 10)
    mounted.write_range("/dense", 0, 7 * MIB + 1)
    cluster.run_command("mkdir", "/wide", "--stripe-unit", "64K", "--stripe-count", 7)
    for offset in (5, 3 * MIB, 40 * MIB):
        mounted.write_range("/wide/sparse", offset, 100_000)
    file_ids = {path: mounted.get_local_path(path).stat().st_ino for path in mounted.contents}
    files = mounted.take_expected_files()
    wait_until_fsck_passes(cluster)
    cluster.kill_nodes("mds0")
    stop_data_servers(cluster)

    cluster.binary = BINARY
    restore_cluster(cluster, backup_path)
    cluster.run_command("mkdir", "/wide")
    for path, file_id in file_ids.items():
        recover_file(cluster, file_id, path)
    files.verify_files()
    files.write_range("/dense", 3 * MIB, 6 * MIB)
    truncate_file(files, "/wide/sparse", 4 * MIB)
    files.verify_without_each_server()


@pytest.mark.parametrize("remedy", ["earlier_release", "new_restore"])
def test_unfinished_restore_of_an_earlier_release_is_refused(start_cluster: StartCluster,
                                                             remedy: str) -> None:
    cluster = start_release(start_cluster, LAST_FORMAT_5_RELEASE)
    mounted = MountedFiles(cluster)
    for path in ("/unchanged", "/changed"):
        mounted.write_range(path, 0, 3 * MIB)
    backup_path = take_backup(cluster)
    mounted.write_range("/changed", MIB, 5 * MIB)
    files = mounted.take_expected_files()
    wait_until_fsck_passes(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, ["ds0"])
    cluster.kill_nodes("mds0", "ds0")

    def read_journal() -> str:
        return cluster.run_etcdctl("get", "--prefix", "leasefs/", "--hex", check=True).stdout

    journal = read_journal()
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "mds0", binary=BINARY)
    wait_until(lambda: "an earlier release has started a restore" in cluster.read_log("mds0"),
               "the current release refuses the journal")
    assert read_journal() == journal
    cluster.run_command("cluster", "down", "--dir", cluster.directory)
    cluster.start_nodes(cluster.list_nodes("etcd"))

    if remedy == "earlier_release":
        cluster.start_all_nodes()
        wait_until_fsck_passes(cluster)
        manifest = cluster.run_etcdctl("get", "--hex", "leasefs/manifest").stdout
        cluster.reconfigure_node("mds0", snapshot_entries=10)
        wait_until(lambda: cluster.run_etcdctl("get", "--hex", "leasefs/manifest").stdout
                   != manifest, "the earlier release has saved a snapshot")
        cluster.kill_nodes("mds0", *cluster.list_nodes("ds"))
        cluster.binary = BINARY
        cluster.start_all_nodes()
    else:
        cluster.binary = BINARY
        restore_cluster(cluster, take_backup(cluster))
        assert recover_known_files(cluster) == ["/changed"]
    assert not list_lost_files(cluster)
    files.write_range("/changed", 0, 1000)
    files.verify_without_each_server()

"""After a restore, a file is exactly that of the backup, or it is in lost+found with its newest
saved bytes."""

import errno
import random
import subprocess
import time

import pytest

from cluster.restores import (StartCluster, create_file, finish_restore, get_file_id,
                              get_lost_causes, list_lost_files, list_stripe_servers, recover_file,
                              recover_known_files, restore_backup, restore_cluster,
                              run_metadata_command, start_in_turn, take_backup, truncate_file,
                              wait_until_fsck_passes, wait_until_records_are_applied)
from cluster.workloads import MIB, ExpectedFiles, assert_same_bytes, expect_error, generate_bytes
from support.cluster import Cluster
from support.processes import wait_until

OPTIONS = {"metadata_servers": 1, "repair_delay": "1s"}


def list_replica_files(cluster: Cluster) -> set[str]:
    return {str(path) for path in cluster.directory.glob("ds*/data/*.log")}


def test_each_kind_of_change_after_the_backup(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, **OPTIONS)
    files = ExpectedFiles(cluster)
    changed_paths = ["/appended", "/cut", "/emptied", "/grown", "/overwritten", "/rewritten",
                     "/sparse"]
    for path in [*changed_paths, "/deleted", "/renamed", "/unchanged"]:
        create_file(files, path, 5 * MIB, stripe_count=3)
    create_file(files, "/first_written", 0, stripe_count=3)
    files.write_range("/sparse", 9 * MIB, 1000)
    unchanged_attributes = cluster.run_json_command("stat", "/unchanged")
    backup_path = take_backup(cluster)

    files.write_range("/appended", 5 * MIB, 2 * MIB)
    files.write_range("/overwritten", MIB + 3, 1000)
    files.write_range("/first_written", MIB, MIB)
    for path, size in [("/cut", MIB + 5), ("/emptied", 0), ("/rewritten", 0), ("/sparse", 7 * MIB)]:
        truncate_file(files, path, size)
    files.write_range("/rewritten", 0, 2 * MIB + 7)
    truncate_file(files, "/grown", 8 * MIB)
    del files.contents["/grown"][5 * MIB:]  # The replicas show the change, but not the size.
    cluster.run_command("mv", "/renamed", "/new_name")
    deleted_id = get_file_id(cluster, "/deleted")
    cluster.run_command("rm", "/deleted")
    del files.contents["/deleted"]
    create_file(files, "/created", 3 * MIB + 11, stripe_count=5, stripe_unit=100_003)
    created_id = get_file_id(cluster, "/created")
    wait_until_fsck_passes(cluster)

    summary = restore_cluster(cluster, backup_path)
    assert [summary[f"{kind}_file_count"] for kind in
            ("restored", "changed", "incomplete", "unknown")] == [2, 8, 1, 1]
    names = [entry["name"] for entry in cluster.run_json_command("ls", "/")["entries"]]
    assert names == ["renamed", "unchanged"]
    assert cluster.run_json_command("stat", "/unchanged") == unchanged_attributes
    assert get_lost_causes(cluster) == {"/deleted": "incomplete", "/first_written": "changed",
                                        **dict.fromkeys(changed_paths, "changed")}
    assert list_lost_files(cluster)[deleted_id]["stored_bytes"] == 0
    cluster.run_command("lost-found", "remove", deleted_id)
    recover_known_files(cluster)
    recover_file(cluster, created_id, "/created")
    assert not list_lost_files(cluster)
    files.verify_files()
    for path in files.contents:
        files.write_range(path, 500, 2 * MIB)
    truncate_file(files, "/cut", 700)
    files.verify_without_each_server()
    wait_until_fsck_passes(cluster)


def test_clients_repairs_and_deletions_wait_for_the_end(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=2, repair_delay="1s")
    files = ExpectedFiles(cluster).write_files(count=1)
    backup_path = take_backup(cluster)
    files.write_range("/later", 0, 5 * MIB)
    del files.contents["/later"]
    wait_until_fsck_passes(cluster)
    restore_backup(cluster, backup_path)
    replica_files = list_replica_files(cluster)
    start_in_turn(cluster, ["ds0", "ds1", "ds2"])

    assert cluster.get_status()["is_restoring"]
    config_path = cluster.write_client_config(operation_timeout="3s")
    result = cluster.run_command("ls", "/", "--config", config_path, check=False)
    assert result.returncode != 0 and "finish-restore" in result.stderr
    waiting_command = cluster.start_command("mkdir", "/waited")
    result = run_metadata_command(cluster, "finish-restore", check=False)
    assert result.returncode != 0 and "ds3 (it is not connected)" in result.stderr
    result = run_metadata_command(cluster, "finish-restore", "--abandon", "ds9", check=False)
    assert result.returncode != 0 and "ds9" in result.stderr
    start_in_turn(cluster, ["ds3"])
    assert "unknown_file_count: 1" in " ".join(
        run_metadata_command(cluster, "finish-restore", "--dry-run").stdout.split())
    with pytest.raises(subprocess.TimeoutExpired):
        waiting_command.wait(1)
    assert list_replica_files(cluster) == replica_files

    cluster.kill_nodes(cluster.get_active_metadata_server())
    finish_restore(cluster)
    assert waiting_command.wait(60) == 0
    files.verify_files()
    assert list_replica_files(cluster) == replica_files
    result = run_metadata_command(cluster, "finish-restore", check=False)
    assert result.returncode != 0 and "no restore" in result.stderr


def test_lost_files_are_repaired_drained_and_removed(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    backup_path = take_backup(cluster)
    files = ExpectedFiles(cluster).write_files(count=2, size=5 * MIB)
    kept_id, removed_id = (get_file_id(cluster, path) for path in files.contents)
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)

    start_in_turn(cluster, ["ds2", "ds3"])
    cluster.run_command("drain", "ds0", "--wait")
    cluster.wipe_disk("ds1")
    cluster.wait_until_healthy()
    cluster.kill_nodes("ds0")
    cluster.run_command("lost-found", "remove", removed_id)
    wait_until(lambda: not list(cluster.directory.glob(f"ds[23]/data/{removed_id}-*")),
               "the replicas of the removed file are deleted")
    del files.contents["/file1"]
    cluster.run_command("mkdir", "/directory")
    for arguments, cause in [((kept_id, "/directory"), "exists"), ((removed_id, "/new"), "no file"),
                             ((kept_id, "/missing/file"), "missing")]:
        result = cluster.run_command("lost-found", "recover", *arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr
    recover_file(cluster, kept_id, "/file0")
    files.verify_files()


@pytest.mark.parametrize("missed_stripe", [0, 1])
def test_partly_deleted_file_reads_no_zeros(start_cluster: StartCluster,
                                            missed_stripe: int) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1, repair_delay="1h")
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=2)
    backup_path = take_backup(cluster)
    files.write_range("/file", 0, 2 * MIB)
    wait_until_fsck_passes(cluster)
    file_id, servers = get_file_id(cluster, "/file"), list_stripe_servers(cluster, "/file")
    cluster.stop_node(next(node for node in servers[missed_stripe]
                           if node not in servers[1 - missed_stripe]))
    cluster.run_command("rm", "/file")
    wait_until(lambda: len(list_replica_files(cluster)) == 1, "one replica remains")

    restore_cluster(cluster, backup_path)
    cluster.run_command("lost-found", "recover", file_id, "/file")
    assert cluster.run_json_command("stat", "/file")["is_incomplete"]
    with cluster.start_client().open_file("/file") as file:
        assert_same_bytes(file.read(missed_stripe * MIB, MIB),
                          files.contents["/file"][missed_stripe * MIB:][:MIB], "the kept stripe")
        if missed_stripe == 1:
            with expect_error() as caught:
                file.read(0, 1)
            assert caught.value.errno == errno.EIO


@pytest.mark.parametrize("is_open_in_backup", [False, True])
def test_file_of_an_interrupted_writer_replaces_no_file(start_cluster: StartCluster,
                                                        is_open_in_backup: bool) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    cluster.run_command("put", "-", "/checkpoint", input="complete")
    cluster.run_command("put", "-", "/next", input="head")
    client, tail = cluster.start_client(), generate_bytes(8 * MIB)
    if is_open_in_backup:
        file = client.open_file("/next", "w")
    backup_path = take_backup(cluster)
    if not is_open_in_backup:
        file = client.open_file("/next", "w")
    file.write(4, tail)
    wait_until(lambda: cluster.has_bytes_on_disk("ds0", tail[:64]), "a batch is stored")
    cluster.kill_nodes("mds0")
    client.process.kill()

    for _ in range(2):
        restore_cluster(cluster, backup_path)
        assert cluster.run_command("mv", "/next", "/checkpoint", check=False).returncode != 0
        assert cluster.run_command("get", "/next", "-").stdout == "head"
    # The file's next record aborts the batches, which frees their space.
    cluster.start_client().write_file("/next", b"HEAD")
    backup_path = take_backup(cluster)  # The abort record follows, and changes no byte.
    wait_until(lambda: not cluster.has_bytes_on_disk("ds0", tail[:64]), "the batch is removed")
    assert restore_cluster(cluster, backup_path)["lost_found_file_count"] == 0
    assert cluster.run_command("get", "/next", "-").stdout == "HEAD"


def test_abort_after_the_backup_moves_the_file_to_lost_found(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    cluster.run_command("put", "-", "/file", input="older")
    backup_path = take_backup(cluster)
    cluster.start_client().open_file("/file", "w").write(0, b"newer")
    [holder] = cluster.run_json_command("layout", "/file")["holders"]
    cluster.run_command("evict", holder["client_id"])
    wait_until(lambda: cluster.run_json_command("layout", "/file")["stripes"][0]["version"] == 2,
               "the stripe has the abort record")
    wait_until_records_are_applied(cluster)
    restore_cluster(cluster, backup_path)
    assert recover_known_files(cluster) == ["/file"]
    assert cluster.run_command("get", "/file", "-").stdout == "older"


@pytest.mark.parametrize("is_commit_in_backup", [False, True])
def test_commit_whose_records_no_replica_has_saved(start_cluster: StartCluster,
                                                   is_commit_in_backup: bool) -> None:
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 2 * MIB, stripe_count=2)
    backup_path = take_backup(cluster)
    backup_content, data = bytes(files.contents["/file"]), generate_bytes(4 * MIB)
    cluster.start_client().write_file("/file", data, offset=MIB)
    cluster.kill_nodes("mds0", "ds0", "ds1")
    files.record_write("/file", MIB, data)
    later_path = take_backup(cluster, "later.backup")

    if not is_commit_in_backup:
        # The servers save a record one second after they get it, so a slow test may miss that.
        if restore_cluster(cluster, backup_path)["restored_file_count"] == 1:
            assert cluster.run_json_command("stat", "/file")["may_be_incomplete"]
            assert_same_bytes(cluster.start_client().read_file("/file"), backup_content, "/file")
    assert restore_cluster(cluster, later_path)["restored_file_count"] == 1
    files.verify_without_each_server()


def test_stale_replica_that_lacks_a_batch_of_the_backup(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    client, head = cluster.start_client(), generate_bytes(4 * MIB)
    with client.open_file("/file", "w", striping={"stripe_count": 1}) as file:
        file.write(0, head)
        node = list_stripe_servers(cluster, "/file")[0][0]
        wait_until(lambda: cluster.has_bytes_on_disk(node, head[-64:]), f"{node} has the head")
        cluster.stop_node(node)
        cluster.run_command("drain", node, "--wait")
        file.write(len(head), b"tail")
    cluster.kill_nodes("mds0")  # It trims no record before the backup.
    backup_path = take_backup(cluster)
    cluster.start_node("mds0")
    client.remove_file("/file")
    client.disconnect()
    wait_until(lambda: len(list_replica_files(cluster)) == 1, "only the stale replica remains")
    restore_cluster(cluster, backup_path)
    assert get_lost_causes(cluster) == {"/file": "incomplete"}


class RandomHistory:
    """Changes files and servers at random, and keeps the bytes that every file must have."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.files = ExpectedFiles(cluster)
        self.random = random.Random(seed)
        self.changed_paths: set[str] = set()
        for index in range(12):
            create_file(self.files, f"/file{index}", self.random.randint(1, 3 * MIB),
                        self.random.randint(1, 6))

    def change_files(self) -> None:
        for path in self.random.sample(sorted(self.files.contents), 2):
            self.changed_paths.add(path)
            size = len(self.files.contents[path])
            if size > 0 and self.random.random() < 0.4:
                truncate_file(self.files, path,
                              self.random.choice([0, self.random.randrange(size)]))
                if self.random.random() < 0.5:
                    continue
            self.files.write_range(path, self.random.randrange(4 * MIB),
                                   self.random.randint(1, 3 * MIB))

    def move_replicas(self) -> None:
        """Drains a server, or stops one until its replicas are repaired and leaves it stopped."""
        nodes = [node for node in self.cluster.list_nodes("ds") if self.cluster.get_pid(node)]
        node = self.random.choice(nodes)
        if len(nodes) > 3 and self.random.random() < 0.6:
            self.cluster.kill_nodes(node)
            self.cluster.wait_until_healthy()
        else:
            self.cluster.run_command("drain", node, "--wait")
            self.change_files()
            self.cluster.run_command("undrain", node)

    def interrupt_finish(self) -> None:
        """Kills a server at a random time of an attempt, which may have finished by then."""
        command = self.cluster.start_command("metadata", "finish-restore", "--config",
                                             self.cluster.directory / "mds0/config.toml")
        time.sleep(self.random.uniform(0, 0.2))
        node = self.random.choice(["mds0", *self.cluster.list_nodes("ds")])
        self.cluster.kill_nodes(node)
        self.cluster.start_node(node)
        if command.wait(120) != 0:
            finish_restore(self.cluster)

    def run_round(self) -> None:
        self.change_files()
        backup_path = take_backup(self.cluster)
        self.changed_paths.clear()
        for _ in range(3):
            self.move_replicas()
            self.change_files()
        wait_until_fsck_passes(self.cluster)
        restore_backup(self.cluster, backup_path)
        self.cluster.start_nodes(self.cluster.list_nodes("ds"))
        self.interrupt_finish()
        assert recover_known_files(self.cluster) == sorted(self.changed_paths)
        self.files.verify_files()
        wait_until_fsck_passes(self.cluster)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_history_survives_restores(start_cluster: StartCluster, is_soak: bool,
                                          seed: int) -> None:
    seed = random.randrange(1 << 32) if is_soak else seed
    print(f"seed {seed}")
    history = RandomHistory(start_cluster(data_servers=5, **OPTIONS), seed)
    for _ in range(10 if is_soak else 2):
        history.run_round()
    history.files.verify_without_each_server()

"""After a restore of the metadata, a file has its newest saved bytes, or gives an error."""

import concurrent.futures
import contextlib
import errno
import os
import random
import signal
import subprocess
import time

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn,
                              stop_data_servers, take_backup, wait_until_fsck_passes)
from cluster.workloads import MIB, ExpectedFiles, assert_same_bytes, expect_error, generate_bytes
from support.client import Client, ClientError, ErrorCode
from support.cluster import Cluster, get_server_status
from support.processes import wait_until

OPTIONS = {"metadata_servers": 1, "repair_delay": "1s"}


def create_file(files: ExpectedFiles, path: str, size: int, stripe_count: int) -> None:
    client = files.cluster.start_client()
    client.write_file(path, b"", striping={"stripe_count": stripe_count, "stripe_unit": MIB})
    client.disconnect()
    files.write_range(path, 0, size)


def truncate_file(files: ExpectedFiles, path: str, size: int) -> None:
    client = files.cluster.start_client()
    with client.open_file(path, "w") as file:
        file.truncate(size)
    client.disconnect()
    files.contents[path] = files.contents[path][:size].ljust(size, b"\0")


def shut_down_and_restore(cluster: Cluster, backup_path: os.PathLike) -> None:
    wait_until_fsck_passes(cluster)  # Every replica has applied every record.
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)


def expect_lost_bytes(client: Client, path: str, offset: int) -> None:
    with client.open_file(path) as file, expect_error() as caught:
        file.read(offset, 1)
    assert caught.value.errno == errno.EIO, caught.value


def count_records(cluster: Cluster, path: str) -> int:
    return sum(stripe["version"] for stripe in cluster.run_json_command("layout", path)["stripes"])


def replace_servers(cluster: Cluster) -> None:
    """ds0 and ds1 fail in turn and keep their replicas, which are copied to ds2 and ds3."""
    cluster.start_nodes(["ds2", "ds3"])
    for node in ("ds0", "ds1"):
        wait_until_fsck_passes(cluster)
        cluster.stop_node(node)
        cluster.wait_until_healthy()


def test_newest_replica_wins_over_stale_ones_that_start_first(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=4)
    backup_path = take_backup(cluster)
    replace_servers(cluster)
    files.write_range("/file", 1000, 4 * MIB)
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1", "ds2", "ds3"])
    wait_until_fsck_passes(cluster)
    files.verify_files()
    files.verify_without_each_server()


def test_file_waits_for_servers_that_start_after_the_repair_delay(start_cluster):
    cluster = start_cluster(data_servers=4, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 1000, stripe_count=4)
    backup_path = take_backup(cluster)
    files.write_range("/file", 0, 4 * MIB)
    late_nodes = list_stripe_servers(cluster, "/file")[2]
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, sorted(set(cluster.list_nodes("ds")) - set(late_nodes)))
    cluster.start_client().get_attributes("/file")  # Clients first wait for the key policies.
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="8s"))
    with expect_error(ErrorCode.TIMEOUT) as caught:
        client.open_file("/file")
    assert all(node in str(caught.value) for node in late_nodes), caught.value
    start_in_turn(cluster, late_nodes[:1])
    files.verify_files()
    start_in_turn(cluster, late_nodes[1:])
    wait_until_fsck_passes(cluster)
    files.verify_files()


def test_drain_declares_a_server_lost_after_a_restore(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    backup_path = take_backup(cluster)
    replace_servers(cluster)
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, ["ds2", "ds3"])
    assert "restore" in get_server_status(cluster.get_status(), "ds0")["problem"]
    for node in ("ds0", "ds1"):
        cluster.run_command("drain", node, "--wait")
    files.verify_files()


@pytest.mark.parametrize("fate", ["drained", "replaced", "second_replaced", "returned"])
def test_stripe_whose_mirrors_are_on_absent_disks_is_no_hole(start_cluster, fate):
    cluster = start_cluster(data_servers=5, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/untouched", 1000, stripe_count=1)
    cluster.start_client().write_file(
        "/file", b"", striping={"stripe_count": 4, "stripe_unit": MIB})
    backup_path = take_backup(cluster)
    files.write_range("/file", 0, 8 * MIB)
    nodes = list_stripe_servers(cluster, "/file")[0]
    paths = [cluster.get_disk_path(node) for node in nodes]
    for node in nodes:  # An outage above repair_delay would copy the stripe to a third server.
        cluster.run_command("maintenance", node, "--duration=1h")
    if fate in ("second_replaced", "returned"):
        for node, path in zip(nodes, paths):
            cluster.reconfigure_node(node, data_dir=[str(path), str(path.with_name("other"))])
    shut_down_and_restore(cluster, backup_path)
    identities = {path / "identity": (path / "identity").read_bytes() for path in paths}
    for node, path in zip(nodes, identities):
        if fate == "returned":
            path.write_bytes(generate_bytes(len(identities[path])))
        else:
            cluster.wipe_disk(node)

    start_in_turn(cluster, sorted(set(cluster.list_nodes("ds")) - set(nodes)))
    if fate == "drained":
        for node in nodes:
            cluster.run_command("drain", node)
    else:
        start_in_turn(cluster, nodes)
    if fate != "returned":
        assert cluster.run_json_command("fsck", check=False)["incomplete_paths"] == ["/file"]
        expect_lost_bytes(cluster.start_client(), "/file", 0)
        return
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="8s"))
    with expect_error(ErrorCode.TIMEOUT) as caught:
        client.open_file("/file")
    assert all(node in str(caught.value) for node in nodes), caught.value
    assert cluster.run_command("fsck", "/untouched", check=False).returncode == 1
    for path, content in identities.items():
        path.write_bytes(content)
    wait_until_fsck_passes(cluster)
    files.verify_files()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for bind mounts")
def test_inventory_waits_for_replicas_that_cannot_be_loaded(start_cluster, request):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 1000, stripe_count=1)
    backup_path = take_backup(cluster)
    files.write_range("/file", 0, MIB)
    shut_down_and_restore(cluster, backup_path)
    nodes = cluster.list_nodes("ds")
    paths = [path for node in nodes for path in cluster.get_disk_path(node).glob("*.log")]
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", "--quiet", *paths]))
    for path in paths:
        subprocess.run(["mount", "--bind", "--read-only", path, path], check=True)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        start = pool.submit(cluster.start_nodes, nodes)
        wait_until(lambda: all("cannot load log" in cluster.read_log(node) for node in nodes),
                   "both loads have failed")
        time.sleep(1)
        subprocess.run(["umount", "--lazy", *paths], check=True)
        start.result()
    files.verify_files()


@pytest.mark.parametrize("change", ["overwrite", "other_stripe", "truncate"])
def test_replicas_that_appear_after_a_change(start_cluster, change):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 2 * MIB, stripe_count=2)
    backup_path = take_backup(cluster)
    replace_servers(cluster)
    for _ in range(3):
        files.write_range("/file", 0, MIB)
    newest_bytes = bytes(files.contents["/file"][:4096])
    shut_down_and_restore(cluster, backup_path)
    for node in ("ds0", "ds1"):  # As if they had failed before the others were added.
        (cluster.get_disk_path(node) / "servers").unlink()

    start_in_turn(cluster, ["ds0", "ds1"])  # The backup knows of no other server.
    if change == "truncate":
        truncate_file(files, "/file", 0)
    files.write_range("/file", MIB if change == "other_stripe" else 0, MIB)
    start_in_turn(cluster, ["ds2", "ds3"])
    if change == "overwrite":
        expect_lost_bytes(cluster.start_client(), "/file", 0)
        assert cluster.run_json_command("fsck", check=False)["incomplete_paths"] == ["/file"]
        cluster.run_command("accept-loss", "/file")
    wait_until_fsck_passes(cluster)
    for node in ("ds0", "ds1"):
        cluster.run_command("drain", node, "--wait")
    files.verify_files()
    kept_paths = list(cluster.get_disk_path("ds2").glob("diverged-1-*"))
    assert any(newest_bytes in path.read_bytes() for path in kept_paths) == (change == "overwrite")


@pytest.mark.parametrize("is_added", [False, True], ids=["replaced_disk", "second_disk"])
def test_disk_from_before_a_restore_overrides_no_later_commit(start_cluster, is_added):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=1)
    backup_path = take_backup(cluster)
    wait_until_fsck_passes(cluster)
    cluster.stop_node("ds1")
    cluster.copy_disk("ds1")
    cluster.start_node("ds1")
    for _ in range(5):
        files.write_range("/file", 0, MIB)
    shut_down_and_restore(cluster, backup_path)
    cluster.restore_disk("ds1")
    disk_path = cluster.get_disk_path("ds0")
    old_path = disk_path.rename(disk_path.with_name("data_old"))

    start_in_turn(cluster, ["ds0", "ds1"])
    truncate_file(files, "/file", 0)
    files.write_range("/file", 0, MIB)
    wait_until_fsck_passes(cluster)
    cluster.reconfigure_node("ds0", data_dir=[str(disk_path)] * is_added + [str(old_path)])
    wait_until_fsck_passes(cluster)
    files.verify_without_each_server()


def test_late_second_disk_supplies_the_newest_replica(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=1)
    backup_path = take_backup(cluster)
    wait_until_fsck_passes(cluster)
    cluster.stop_node("ds1")
    cluster.copy_disk("ds1")
    cluster.start_node("ds1")
    files.write_range("/file", 0, 2 * MIB)
    shut_down_and_restore(cluster, backup_path)
    cluster.restore_disk("ds1")
    disk_path = cluster.get_disk_path("ds0")
    old_path = disk_path.rename(disk_path.with_name("data_old"))

    start_in_turn(cluster, ["ds0", "ds1"])
    wait_until_fsck_passes(cluster)
    cluster.reconfigure_node("ds0", data_dir=[str(disk_path), str(old_path)])
    wait_until_fsck_passes(cluster)
    files.verify_without_each_server()


def test_truncated_files_keep_their_sizes(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    for path in ("/cut", "/empty", "/rewritten", "/sparse"):
        create_file(files, path, 5 * MIB, stripe_count=3)
    files.write_range("/sparse", 9 * MIB, 1000)
    backup_path = take_backup(cluster)
    for path, size in [("/cut", MIB + 5), ("/empty", 0), ("/rewritten", 0), ("/sparse", 7 * MIB)]:
        truncate_file(files, path, size)
    files.write_range("/rewritten", 0, 2 * MIB + 7)
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1"])
    wait_until_fsck_passes(cluster)
    files.verify_files()


@pytest.mark.parametrize("stripe_index", [0, 1])
def test_truncate_that_one_stripe_has_missed_is_an_error(start_cluster, stripe_index):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 1000, stripe_count=2)
    backup_path = take_backup(cluster)
    files.write_range("/file", 0, 2 * MIB)
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    old_logs = {path: path.read_bytes() for node in ("ds0", "ds1")
                for path in cluster.get_disk_path(node).glob(f"*-{stripe_index}.log")}
    start_in_turn(cluster, ["ds0", "ds1"])
    truncate_file(files, "/file", 10)
    shut_down_and_restore(cluster, backup_path)
    for path, content in old_logs.items():
        path.write_bytes(content)

    start_in_turn(cluster, ["ds0", "ds1"])
    expect_lost_bytes(cluster.start_client(), "/file", 500)


@pytest.mark.parametrize("has_earlier_restore", [False, True])
def test_commit_that_no_replica_has_saved_is_an_error(start_cluster, has_earlier_restore):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 2 * MIB, stripe_count=2)
    if has_earlier_restore:
        shut_down_and_restore(cluster, take_backup(cluster))
        start_in_turn(cluster, ["ds0", "ds1"])
        files.write_range("/file", 0, 1000)
    backup_path = take_backup(cluster)
    client = cluster.start_client()
    data = generate_bytes(4 * MIB)
    client.write_file("/file", data, offset=MIB)
    cluster.kill_nodes("mds0", "ds0", "ds1")
    restore_backup(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1"])
    client = cluster.start_client()
    assert client.get_size("/file") == 5 * MIB
    with client.open_file("/file") as file:
        assert_same_bytes(file.read(0, MIB), files.contents["/file"][:MIB], "the first MiB")
    # The servers save a record one second after they get it, so a slow test may miss that window.
    if client.get_attributes("/file")["is_incomplete"]:
        with client.open_file("/file") as file, expect_error():
            file.read(MIB, 4 * MIB)
        with client.open_file("/file") as file, contextlib.suppress(ClientError):
            assert_same_bytes(file.read(MIB, MIB), data[:MIB], "the second stripe")
    else:
        assert_same_bytes(client.read_file("/file")[MIB:], data, "the last commit")


def test_uncommitted_writes_are_errors_until_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 64 * MIB, stripe_count=1)
    backup_path = take_backup(cluster)
    writer = cluster.start_client()
    data = generate_bytes(63 * MIB)
    writer.open_file("/file", "w").write(MIB, data)
    wait_until(lambda: all(cluster.has_bytes_on_disk("ds0", data[offset:offset + 64])
                           for offset in (0, 40 * MIB)), "the batches have arrived")
    cluster.kill_nodes("mds0")
    writer.process.kill()
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1"])
    expect_lost_bytes(cluster.start_client(), "/file", MIB)
    cluster.run_command("accept-loss", "/file")
    files.verify_files()
    truncate_file(files, "/file", 0)
    wait_until(lambda: cluster.get_disk_usage() < 32 * MIB, "the batches are freed")


def test_abort_of_the_lost_history_survives_a_second_restore(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 2 * MIB, stripe_count=2)
    backup_path = take_backup(cluster)
    writer = cluster.start_client()
    data = generate_bytes(64 * MIB)
    writer.open_file("/file", "w").write(0, data)
    wait_until(lambda: cluster.has_bytes_on_disk("ds0", data[:64]), "a batch has arrived")
    cluster.kill_nodes("mds0")
    writer.process.kill()
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, ["ds0", "ds1"])
    cluster.run_command("accept-loss", "/file")
    files.write_range("/file", 0, 1000)
    wait_until(lambda: count_records(cluster, "/file") == 5, "both stripes have the abort record")
    shut_down_and_restore(cluster, take_backup(cluster))

    start_in_turn(cluster, ["ds0", "ds1"])
    with cluster.start_client().open_file("/file") as file:
        assert_same_bytes(file.read(0, 2 * MIB), files.contents["/file"], "/file")


def test_holes_of_a_file_with_an_aborted_writer_are_errors(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    for path in ("/holed", "/dense", "/repeated"):
        create_file(files, path, MIB, stripe_count=2)
    backup_path = take_backup(cluster)
    client = cluster.start_client()
    for path, lost_offset, offset in [("/repeated", MIB, MIB), ("/holed", MIB, 2 * MIB),
                                      ("/dense", 0, MIB)]:
        file = client.open_file(path, "w")
        file.write(lost_offset, generate_bytes(MIB))
        file.abort()
        wait_until(lambda: cluster.run_json_command("stat", path)["lost_transaction_count"] == 1,
                   "the abort is recorded")
        files.write_range(path, offset, MIB)
        wait_until(lambda: count_records(cluster, path) >= 4, "both stripes have the abort record")
    client.disconnect()
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1"])
    client = cluster.start_client()
    expect_lost_bytes(client, "/holed", MIB)
    expect_lost_bytes(client, "/dense", MIB)  # It has a lost overwrite, in an unknown range.
    assert_same_bytes(client.read_file("/repeated"), files.contents["/repeated"], "/repeated")
    assert client.get_attributes("/repeated")["lost_transaction_count"] == 1
    cluster.run_command("accept-loss", "/dense")
    assert_same_bytes(client.read_file("/dense"), files.contents["/dense"], "/dense")
    assert client.get_attributes("/dense")["lost_transaction_count"] == 1


def test_holes_are_errors_if_the_backup_precedes_the_report_of_an_aborted_writer(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=2)
    files.write_range("/file", 2 * MIB, MIB)
    writer = cluster.start_client()
    writer.open_file("/file", "w").write(MIB, generate_bytes(MIB))
    writer.process.kill()
    wait_until(lambda: count_records(cluster, "/file") == 4, "both stripes have the abort record")
    shut_down_and_restore(cluster, take_backup(cluster))

    start_in_turn(cluster, ["ds0", "ds1"])
    expect_lost_bytes(cluster.start_client(), "/file", MIB)


def test_size_that_a_truncate_has_raised_survives_a_restore(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    truncates = {"/rewritten": [0, 4 * MIB], "/grown": [9 * MIB], "/cut_again": [9 * MIB, 3 * MIB]}
    for path in truncates:
        create_file(files, path, 4 * MIB, stripe_count=2)
    create_file(files, "/new_stripe", MIB, stripe_count=2)
    backup_path = take_backup(cluster)
    for path, sizes in truncates.items():
        for size in sizes:
            truncate_file(files, path, size)
        files.write_range(path, 0, MIB)
    truncate_file(files, "/new_stripe", 0)
    files.write_range("/new_stripe", 0, 2 * MIB)
    truncate_file(files, "/new_stripe", 5 * MIB)
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1"])
    wait_until_fsck_passes(cluster)
    files.verify_files()


def test_growth_after_a_restore_survives_later_restores(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", 4 * MIB, stripe_count=2)
    for size_before_backup, size_after_backup in [(4, 5), (6, 6), (7, 8)]:
        truncate_file(files, "/file", size_before_backup * MIB)
        backup_path = take_backup(cluster)
        truncate_file(files, "/file", size_after_backup * MIB)
        shut_down_and_restore(cluster, backup_path)
        start_in_turn(cluster, ["ds0", "ds1"])
        files.verify_files()


def test_growth_does_not_hide_the_truncate_that_removed_lost_ranges(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster)
    create_file(files, "/file", MIB, stripe_count=1)
    files.write_range("/file", 2 * MIB, MIB)
    writer = cluster.start_client()
    writer.open_file("/file", "w").write(MIB, generate_bytes(MIB))
    writer.process.kill()
    wait_until(lambda: count_records(cluster, "/file") == 3, "the stripe has the abort record")
    shut_down_and_restore(cluster, take_backup(cluster))
    start_in_turn(cluster, ["ds0", "ds1"])
    files.write_range("/file", 0, 1)
    expect_lost_bytes(cluster.start_client(), "/file", MIB)
    backup_path = take_backup(cluster)
    for size in (0, 4 * MIB):
        truncate_file(files, "/file", size)
    files.write_range("/file", 0, MIB)
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1"])
    files.verify_files()


def test_file_that_was_undeleted_after_the_backup_stays_in_the_trash(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    retention_seconds = 10
    cluster.run_command("trash", "set", "/", "--retention", f"{retention_seconds}s")
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    cluster.run_command("rm", "/file0")
    backup_path = take_backup(cluster)
    cluster.run_command("undelete", "/file0")
    time.sleep(retention_seconds)
    shut_down_and_restore(cluster, backup_path)

    start_in_turn(cluster, ["ds0", "ds1"])
    cluster.run_command("undelete", "/file0")
    files.verify_files()


def test_server_that_was_paused_during_a_restore_is_no_mirror(start_cluster):
    cluster = start_cluster(data_servers=2, **OPTIONS)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    backup_path = take_backup(cluster)
    cluster.start_node("ds2")
    cluster.run_command("drain", "ds0", "--wait")
    wait_until_fsck_passes(cluster)
    cluster.pause_node("ds0")
    for node in ("ds1", "ds2"):
        cluster.stop_node(node)
    restore_backup(cluster, backup_path)
    os.kill(cluster.get_pid("ds0"), signal.SIGCONT)

    wait_until(lambda: "restart that server" in cluster.read_log("ds0"), "ds0 is refused", 30)
    start_in_turn(cluster, ["ds1", "ds2"])
    assert get_server_status(cluster.get_status(), "ds0")["state"] == "down"
    cluster.stop_node("ds0")
    start_in_turn(cluster, ["ds0"])
    files.verify_without_each_server()


class RandomHistory:
    """Changes files and servers at random, and keeps the bytes that every file must have."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.files = ExpectedFiles(cluster)
        self.random = random.Random(seed)
        for index in range(6):
            create_file(self.files, f"/file{index}", self.random.randint(1, 3 * MIB),
                        self.random.randint(1, 6))

    def change_files(self) -> None:
        for path in self.random.sample(sorted(self.files.contents), 4):
            size = len(self.files.contents[path])
            if size > 0 and self.random.random() < 0.4:
                size = self.random.choice([0, self.random.randrange(size)])
                truncate_file(self.files, path, size)
            if self.random.random() < 0.8:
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

    def restore_and_verify(self, backup_path: os.PathLike) -> None:
        shut_down_and_restore(self.cluster, backup_path)
        nodes = self.cluster.list_nodes("ds")
        self.random.shuffle(nodes)
        failover_index = self.random.randrange(len(nodes))
        for index, node in enumerate(nodes):
            start_in_turn(self.cluster, [node])
            if index == failover_index:
                self.cluster.kill_nodes("mds0")
                self.cluster.start_node("mds0")
            if index == len(nodes) - 2:
                self.files.verify_files()  # One missing server hides no commit.
                self.change_files()
            time.sleep(self.random.choice([0, 0, 2]))
        wait_until_fsck_passes(self.cluster)
        self.files.verify_files()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_history_survives_restores(start_cluster, is_soak, seed):
    seed = random.randrange(1 << 32) if is_soak else seed
    print(f"seed {seed}")
    history = RandomHistory(start_cluster(data_servers=5, **OPTIONS), seed)
    for _ in range(10 if is_soak else 2):
        history.change_files()
        backup_path = take_backup(history.cluster)
        for _ in range(3):
            history.move_replicas()
            history.change_files()
        history.restore_and_verify(backup_path)
    history.files.verify_without_each_server()

"""Erasure-coded files on real processes: the option, failures and the operator's commands."""

import errno
import os
import random

import pytest

from cluster import restores
from cluster.test_compression import generate_field, sum_metric
from cluster.workloads import (MIB, Checkpoint, ExpectedFiles, assert_same_bytes, generate_bytes,
                               run_benchmark)
from support.cluster import get_server_status
from support.loop_disk import LoopDisk, cycle_power, has_loop_devices

ENABLING_VARIABLE = "LEASEFS_TEST_ERASURE_CODING"


@pytest.fixture
def start_coded_cluster(start_cluster, monkeypatch):
    monkeypatch.setenv(ENABLING_VARIABLE, "1")

    def start(data_servers, scheme="4+2", **options):
        cluster = start_cluster(data_servers=data_servers, **options)
        cluster.run_command("mkdir", "/coded", "--erasure-coding", scheme, "--stripe-unit=1M")
        return cluster

    return start


def get_error(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode != 0
    return result.stdout + result.stderr


def read_file(cluster, path, local_path):
    cluster.run_command("get", path, local_path)
    return local_path.read_bytes()


def list_holders(cluster, path):
    return cluster.run_json_command("layout", path)["stripes"][0]["servers"]


def verify_without_servers(files, *nodes):
    files.cluster.wait_until_healthy()
    files.cluster.kill_nodes(*nodes)
    files.verify_files()


def test_restore_does_not_enable_erasure_coding(start_coded_cluster):
    cluster = start_coded_cluster(4, scheme="2+2", metadata_servers=1)
    backup_path = restores.take_backup(cluster)
    ExpectedFiles(cluster).write_range("/coded/file", 0, 1000)
    restores.wait_until_fsck_passes(cluster)
    del cluster.environment[ENABLING_VARIABLE]
    assert restores.restore_cluster(cluster, backup_path)["diverged_replica_count"] == 4


@pytest.mark.parametrize("value", [None, "0"])
def test_erasure_coding_is_refused_unless_it_is_enabled(start_cluster, monkeypatch, value):
    monkeypatch.delenv(ENABLING_VARIABLE, raising=False)
    if value is not None:
        monkeypatch.setenv(ENABLING_VARIABLE, value)
    cluster = start_cluster(data_servers=4)
    mount = cluster.mount()
    for command in (["mkdir", "/coded"], ["put", __file__, "/file"], ["striping", "set", "/"],
                    ["striping", "set", mount.path], ["bench", "checkpoint", "--clients=1"]):
        assert "erasure coding is not available" in get_error(cluster, *command,
                                                              "--erasure-coding=2+2")
    assert os.listdir(mount.path) == []


def test_help_does_not_list_erasure_coding(start_cluster):
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    for command in ("mkdir", "put", "striping set", "migrate", "bench checkpoint"):
        help_text = cluster.run_command(*command.split(), "--help").stdout
        assert "Options:" in help_text
        assert "erasure" not in help_text


def test_scheme_is_checked_inherited_and_replaced_by_mirrors(start_coded_cluster):
    cluster = start_coded_cluster(6)
    for flags, message in (("--erasure-coding=8", "not K+M"),
                           ("--erasure-coding=4+1", "2 to 4 parity shards"),
                           ("--erasure-coding=4+2 --mirrors=2", "exclude each other"),
                           ("--erasure-coding=8+2", "need 10 data servers")):
        assert message in get_error(cluster, "mkdir", "/refused", *flags.split())
        assert message in get_error(cluster, "striping", "set", "/coded", *flags.split())
    mount = cluster.mount()
    (mount.path / "coded/inner").mkdir()
    (mount.path / "coded/inner/shards").write_bytes(b"1")
    cluster.run_command("striping", "set", "/coded/inner", "--mirrors=3")
    (mount.path / "coded/inner/mirrors").write_bytes(b"2")
    for command in (["layout"], ["striping", "show"]):
        assert cluster.run_json_command(*command, "/coded/inner/shards")["erasure_coding"] == "4+2"
        assert cluster.run_json_command(*command, "/coded/inner/mirrors")["mirror_count"] == 3
    mirrored_space, coded_space = os.statvfs(mount.path), os.statvfs(mount.path / "coded")
    assert coded_space.f_blocks == pytest.approx(mirrored_space.f_blocks * 4 / 3, rel=0.01)


@pytest.mark.parametrize("pattern", ["segmented", "strided", "grid"])
def test_checkpoint_through_a_mount_is_verified(start_coded_cluster, pattern):
    cluster = start_coded_cluster(10)
    run_benchmark(cluster, "checkpoint", "--erasure-coding=8+2", "--clients=8", "--size=64M",
                  f"--pattern={pattern}", "--mount", cluster.mount().path)


def test_writer_survives_two_failures_and_its_file_two_more(start_coded_cluster, tmp_path):
    cluster = start_coded_cluster(8, repair_delay="1s")
    content = generate_bytes(24 * MIB + 123)
    file = cluster.start_client().open_file("/coded/file", "w")
    file.write(0, content[:8 * MIB])
    file.sync()
    file.write(8 * MIB, content[8 * MIB:16 * MIB])
    holders = list_holders(cluster, "/coded/file")
    cluster.kill_nodes(holders[0], holders[5])
    file.write(16 * MIB, content[16 * MIB:])
    file.close()
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0, "the rebuild")
    cluster.run_command("fsck")
    cluster.kill_nodes(holders[1], holders[2])
    assert_same_bytes(read_file(cluster, "/coded/file", tmp_path / "copy"), content, "the file")


def test_three_empty_disks_give_an_error_and_never_other_bytes(start_coded_cluster):
    cluster = start_coded_cluster(6)
    mount = cluster.mount()
    (mount.path / "coded/file").write_bytes(generate_bytes(MIB))
    nodes = list_holders(cluster, "/coded/file")[:3]
    cluster.kill_nodes(*nodes)
    for node in nodes:
        cluster.wipe_disk(node)
    cluster.start_nodes(nodes)
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] > 0, "a degraded stripe")
    with pytest.raises(OSError) as failure:
        (mount.path / "coded/file").read_bytes()
    assert failure.value.errno == errno.EIO
    assert "stripe 0" in get_error(cluster, "fsck")


def test_drain_and_rebalance_move_shards(start_coded_cluster, tmp_path):
    cluster = start_coded_cluster(7)
    content = generate_bytes(28 * MIB)
    (tmp_path / "source").write_bytes(content)
    cluster.run_command("put", tmp_path / "source", "/coded/file")
    stored_bytes = cluster.run_json_command("stat", "--stored", "/coded/file")["stored_bytes"]
    assert len(content) < stored_bytes < 1.1 * len(content)
    cluster.run_command("drain", "--wait", "ds0")
    assert get_server_status(cluster.get_status(), "ds0")["replica_count"] == 0
    cluster.run_command("undrain", "ds0")
    cluster.run_command("rebalance", "--wait")
    assert get_server_status(cluster.get_status(), "ds0")["replica_count"] >= 5
    cluster.run_command("scrub", "--wait")
    cluster.run_command("fsck")
    cluster.kill_nodes("ds1", "ds2")
    assert_same_bytes(read_file(cluster, "/coded/file", tmp_path / "copy"), content, "the file")


def test_quota_counts_the_bytes_of_the_file(start_coded_cluster):
    cluster = start_coded_cluster(6)
    cluster.run_command("quota", "set", "--directory", "/coded", "--bytes=16M")
    path = cluster.mount().path / "coded/file"
    path.write_bytes(generate_bytes(15 * MIB))
    with pytest.raises(OSError) as failure:
        path.with_name("other").write_bytes(generate_bytes(2 * MIB))
    assert failure.value.errno == errno.EDQUOT


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
def test_commits_survive_a_power_loss_on_every_data_server(start_coded_cluster, request, is_soak):
    cluster = start_coded_cluster(4, "2+2", metadata_servers=1)
    disks = {}
    for node in cluster.list_nodes("ds"):
        cluster.wipe_disk(node)
        disks[node] = LoopDisk(cluster.directory / f"{node}.image", cluster.get_disk_path(node),
                               1024 * MIB)
        request.addfinalizer(disks[node].remove)
    cluster.start_nodes(list(disks))
    files = ExpectedFiles(cluster)
    for index in range(20 if is_soak else 3):
        cluster.wait_until_healthy()
        client = cluster.start_client()
        client.open_file(f"/coded/uncommitted{index}", "w").write(0, generate_bytes(10 * MIB))
        files.record_write(f"/coded/uncommitted{index}", 0, b"")
        path, offset = f"/coded/file{index // 2}", random.randrange(MIB)
        data = generate_bytes(random.randrange(6 * MIB))
        client.write_file(path, data, offset)
        cycle_power(cluster, disks, [client])
        files.record_write(path, offset, data)
        cluster.start_nodes(list(disks))
        files.verify_files()
    verify_without_servers(files, "ds0", "ds3")


def test_checkpoint_survives_an_old_and_an_empty_disk_at_once(start_coded_cluster):
    cluster = start_coded_cluster(6)
    files = ExpectedFiles(cluster)
    with Checkpoint(files, "/coded/checkpoint", sync_interval=20):
        cluster.copy_disk("ds0")
        cluster.start_node("ds0")
    cluster.wait_until_healthy()
    files.write_range("/coded/checkpoint", 1000, 5 * MIB)
    cluster.wait_until_healthy()
    with Checkpoint(files, "/coded/next") as checkpoint:
        cluster.restore_disk("ds0")
        cluster.wipe_disk("ds1")
        cluster.start_nodes(["ds0", "ds1"])
        checkpoint.wait_for_progress()
    verify_without_servers(files, "ds2", "ds3")


def test_truncates_appends_and_holes_of_compressed_bytes(start_coded_cluster):
    cluster = start_coded_cluster(6)
    cluster.run_command("striping", "set", "/coded", "--compression=always")
    paths = [cluster.mount().path / "coded/file" for _ in range(2)]
    content = bytearray(generate_field(12 * MIB))
    paths[0].write_bytes(content)
    assert cluster.run_json_command("stat", "--stored", "/coded/file")["stored_bytes"] < 8 * MIB
    assert 1.5 < (sum_metric(cluster, "original_written_bytes")
                  / sum_metric(cluster, "written_bytes")) < 3
    for index, size in enumerate([7 * MIB + 1, 9 * MIB + 5, 5 * MIB - 4097, 6 * MIB]):
        os.truncate(paths[index % 2], size)
        content = content[:size].ljust(size, b"\0")
        for path, record in zip(paths, [b"line\n", generate_field(100_000)]):
            with open(path, "ab") as file:
                file.write(record)
            content += record
    files = ExpectedFiles(cluster)
    files.record_write("/coded/file", 0, content)
    files.write_range("/coded/file", 20 * MIB, 1)
    files.verify_files()
    cluster.run_command("fsck")
    verify_without_servers(files, "ds0", "ds1")


def test_scrub_repairs_corrupt_cells_on_two_servers(start_coded_cluster):
    cluster = start_coded_cluster(6)
    files = ExpectedFiles(cluster)
    files.write_range("/coded/file", 0, 12 * MIB)
    restores.wait_until_fsck_passes(cluster)
    content = files.contents["/coded/file"]
    cells = [content[offset:offset + 64] for offset in range(0, len(content), 65 * 4096)]
    for node in list_holders(cluster, "/coded/file")[:2]:
        cluster.stop_node(node)
        assert cluster.flip_bits(node, lambda data: [data.find(cell) for cell in cells
                                                     if cell in data]) > 0
        restores.start_in_turn(cluster, [node])
    cluster.wait_until_healthy()
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] > 0
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0
    verify_without_servers(files, *list_holders(cluster, "/coded/file")[2:4])


def test_restore_without_two_disks_keeps_each_file_or_sets_it_aside(start_coded_cluster):
    cluster = start_coded_cluster(6, metadata_servers=1, repair_delay="1s")
    files = ExpectedFiles(cluster)
    for name in ("unchanged", "overwritten", "cut"):
        files.write_range(f"/coded/{name}", 0, 5 * MIB + 3)
    backup_path = restores.take_backup(cluster)
    files.write_range("/coded/overwritten", MIB - 7, 6 * MIB)
    restores.truncate_file(files, "/coded/cut", MIB + 5)
    files.write_range("/coded/created", 0, 3 * MIB + 11)
    created_id = restores.get_file_id(cluster, "/coded/created")
    restores.wait_until_fsck_passes(cluster)
    cluster.wipe_disk("ds0")
    cluster.wipe_disk("ds1")

    assert restores.restore_cluster(cluster, backup_path)["restored_file_count"] == 1
    assert restores.recover_known_files(cluster) == ["/coded/cut", "/coded/overwritten"]
    restores.recover_file(cluster, created_id, "/coded/created")
    assert cluster.run_json_command("layout", "/coded/created")["erasure_coding"] == "4+2"
    for path in files.contents:
        files.write_range(path, 500, 1000)
    restores.wait_until_fsck_passes(cluster)
    verify_without_servers(files, "ds2", "ds3")


def test_export_decodes_any_four_shards(start_coded_cluster, tmp_path):
    cluster = start_coded_cluster(6, metadata_servers=1)
    cluster.run_command("striping", "set", "/coded", "--compression=always", "--stripe-count=2")
    files = ExpectedFiles(cluster)
    field = generate_field(11 * MIB)
    cluster.start_client().write_file("/coded/file", field)
    files.record_write("/coded/file", 0, field)
    files.write_range("/coded/file", MIB - 100, MIB)
    restores.wait_until_fsck_passes(cluster)
    restores.stop_data_servers(cluster)
    for path in cluster.directory.glob("ds*/data/*-*"):
        path.rename(path.with_name(f"diverged-1-{path.name}"))
    logs = [sorted(cluster.get_disk_path(node).glob("diverged-*.log"))
            for node in cluster.list_nodes("ds")]

    for index, selected in enumerate([logs, logs[:4], logs[2:]]):
        output_path = tmp_path / f"output{index}"
        result = cluster.run_json_command("lost-found", "export", *sum(selected, []), "--output",
                                          output_path)
        assert result == {"stripe_count": 2, "stored_bytes": len(field)}
        assert_same_bytes(output_path.read_bytes(), files.contents["/coded/file"], "the export")
    assert "needs 4 logs" in get_error(cluster, "lost-found", "export", *sum(logs[:3], []),
                                       "--output", tmp_path / "refused")

"""`leasefs migrate` on real processes: open files, trees, refusals and restores."""

import fcntl
import mmap
import os
import signal

import pytest

from cluster.restores import (finish_restore, get_file_id, list_lost_files, list_stripe_servers,
                              recover_file, restore_backup, restore_cluster, take_backup,
                              wait_until_fsck_passes, wait_until_records_are_applied)
from cluster.workloads import MIB, assert_same_bytes, generate_bytes
from support.processes import stop_process, wait_until


def get_identity(path):
    status = os.stat(path)
    return (status.st_ino, status.st_size, status.st_blocks, status.st_mode, status.st_mtime_ns,
            status.st_ctime_ns)


def get_error(cluster, *arguments):
    result = cluster.run_command("migrate", *arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def test_open_file_moves_between_mirrors_and_shards(start_cluster, monkeypatch):
    monkeypatch.setenv("LEASEFS_TEST_ERASURE_CODING", "1")
    cluster = start_cluster(metadata_servers=1, data_servers=6)
    path = cluster.mount().path / "file"
    expected = bytearray(generate_bytes(20 * MIB) + bytes(20 * MIB) + b"tail")
    with open(path, "wb") as file:
        file.write(expected[:20 * MIB])
        file.seek(40 * MIB)
        file.write(b"tail")
    with open(path, "r+b", buffering=0) as writer, open(path, "rb", buffering=0) as reader, \
            mmap.mmap(writer.fileno(), 0) as mapping:
        fcntl.lockf(writer, fcntl.LOCK_EX)
        for index, (flags, key, value) in enumerate((
                (["--erasure-coding=4+2"], "erasure_coding", "4+2"),
                (["--mirrors=3", "--stripe-unit=64K"], "mirror_count", 3),
                (["--stripe-count=1"], "stripe_count", 1))):
            os.fsync(writer.fileno())
            identity = get_identity(path)
            assert cluster.run_json_command("migrate", path, *flags)["migrated_file_count"] == 1
            assert cluster.run_json_command("striping", "show", path)[key] == value
            assert get_identity(path) == identity
            for offset in range(index, 16 * MIB, MIB):  # Small calls use staging buffers.
                os.pwrite(writer.fileno(), b"written", offset)
                expected[offset:offset + 7] = b"written"
            offset = 17 * MIB + index
            mapping[offset:offset + 6] = expected[offset:offset + 6] = b"mapped"
            mapping.flush()
            actual = os.pread(reader.fileno(), len(expected), 0)
            assert_same_bytes(actual, bytes(expected), "file")
    with open(cluster.mount().path / "file", "rb") as file:
        assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == 20 * MIB
    assert_same_bytes(cluster.start_client().read_file("/file"), bytes(expected), "file")
    wait_until_fsck_passes(cluster)
    path.unlink()
    cluster.wait_for_status(
        lambda status: all(server["used_bytes"] == 0 for server in status["data_servers"]),
        "all forms of the file are deleted")


def test_tree_is_compressed_within_a_full_quota(start_cluster):
    cluster = start_cluster(metadata_servers=1)
    root = cluster.mount().path / "tree"
    cluster.run_command("mkdir", "/tree", "--compression=never")
    (root / "inner").mkdir()
    data = b"".join(index.to_bytes(8, "little") for index in range(MIB // 2))
    for name in ("first", "inner/second"):
        (root / name).write_bytes(data)
    (root / "empty").touch()
    os.link(root / "first", root / "link")
    (root / "symlink").symlink_to("first")
    cluster.run_command("quota", "set", "--directory", "/tree", "--bytes", 2 * len(data) + MIB)

    result = cluster.run_json_command("migrate", "-r", "/tree", "--compression=always", "--wait")
    assert (result["migrated_file_count"], result["migrated_bytes"]) == (3, 2 * len(data))
    result = cluster.run_json_command("migrate", "-r", "/tree", "--compression=always")
    assert (result["migrated_file_count"], result["unchanged_file_count"]) == (0, 3)
    assert_same_bytes((root / "link").read_bytes(), data, "file")
    stored_bytes = cluster.run_json_command("stat", "--stored", "/tree/link")["stored_bytes"]
    assert stored_bytes < len(data) / 2


def test_refusals_name_the_cause_and_change_nothing(start_cluster):
    cluster = start_cluster(metadata_servers=1, data_servers=3, capacity="64MiB")
    client = cluster.start_client()
    data = generate_bytes(40 * MIB)
    client.write_file("/file", data)
    assert "migrate requires --stripe-unit" in get_error(cluster, "/file")
    assert "use -r" in get_error(cluster, "/", "--mirrors=3")
    assert "/missing" in get_error(cluster, "/missing", "--mirrors=3")
    assert "failure domains" in get_error(cluster, "/file", "--mirrors=4")
    assert "1 of 1 files were not migrated" in get_error(cluster, "/file", "--mirrors=3")
    assert cluster.run_json_command("layout", "/file")["mirror_count"] == 2
    assert_same_bytes(client.read_file("/file"), data, "file")
    wait_until_fsck_passes(cluster)


def test_migration_waits_for_a_paused_writer(start_cluster):
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client()
    with client.open_file("/file", "w") as file:
        file.write(0, b"uncommitted")
        stop_process(client.process.pid)
        command = cluster.start_command("migrate", "/file", "--mirrors=3", "--wait")
        log_path = cluster.get_client_log_path("migrate")
        wait_until(lambda: "writes it and" in log_path.read_text() or command.poll() is not None,
                   "the migration waits for the writer, or has ended")
        client.process.send_signal(signal.SIGCONT)
    assert command.wait() == 0
    assert client.read_file("/file") == b"uncommitted"


def test_restore_finds_the_data_of_migrated_files(start_cluster):
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client()
    data = {name: generate_bytes(3 * MIB) for name in ("/earlier", "/later")}
    for name, content in data.items():
        client.write_file(name, content)
    cluster.run_command("migrate", "/earlier", "--mirrors=3")
    backup_path = take_backup(cluster)
    cluster.run_command("migrate", "/later", "--stripe-count=2")
    wait_until(lambda: cluster.get_disk_usage(*cluster.list_nodes("ds")) < 20 * MIB,
               "the old forms are deleted")
    restore_backup(cluster, backup_path)
    cluster.start_nodes(cluster.list_nodes("ds"))
    finish_restore(cluster)

    client = cluster.start_client("restored")
    assert_same_bytes(client.read_file("/earlier"), data["/earlier"], "file")
    lost_files = cluster.run_json_command("lost-found", "list")["files"]
    copy, = (entry for entry in lost_files if entry["cause"] == "unknown")
    cluster.run_command("lost-found", "recover", copy["id"], "/recovered")
    cluster.run_command("accept-loss", "/recovered")
    assert_same_bytes(client.read_file("/recovered"), data["/later"], "file")


def test_restore_keeps_later_writes_under_the_storage_id_from_before_a_migration(start_cluster):
    cluster = start_cluster(metadata_servers=1, data_servers=3)
    cluster.run_command("put", "-", "/file", input="first")
    file_id = get_file_id(cluster, "/file")
    wait_until_records_are_applied(cluster)
    earlier_backup_path = take_backup(cluster, "earlier.backup")
    cluster.stop_node(list_stripe_servers(cluster, "/file")[0][0])  # It keeps the old form.
    cluster.run_command("migrate", "/file", "--stripe-count=1", "--stripe-unit=64K")
    later_backup_path = take_backup(cluster, "later.backup")
    restore_cluster(cluster, earlier_backup_path)
    recover_file(cluster, file_id, "/file")
    client = cluster.start_client()
    client.write_file("/file", b"second")
    client.disconnect()
    wait_until_records_are_applied(cluster)

    assert restore_cluster(cluster, later_backup_path)["diverged_replica_count"] == 2
    assert cluster.start_client("restored").read_file("/file") == b"first"
    log_path, _ = cluster.directory.glob("ds*/data/diverged-*.log")
    output_path = cluster.directory / "exported"
    cluster.run_command("lost-found", "export", log_path, "--output", output_path)
    assert output_path.read_bytes() == b"second"


def test_later_restore_leaves_the_recovered_old_form_of_a_migrated_file_alone(start_cluster):
    cluster = start_cluster(metadata_servers=1, data_servers=3)
    client = cluster.start_client()
    cluster.run_command("put", "-", "/file", "--stripe-count=1", input="first")
    wait_until_records_are_applied(cluster)
    backup_path = take_backup(cluster, "earlier.backup")
    cluster.stop_node(list_stripe_servers(cluster, "/file")[0][0])  # It keeps the old form.
    cluster.run_command("migrate", "/file", "--stripe-count=4", "--stripe-unit=64K")

    def overwrite_and_restore(path, size):
        with client.open_file(path, "w") as file:
            file.write(0, generate_bytes(size))
        client.disconnect()
        wait_until_records_are_applied(cluster)
        restore_cluster(cluster, backup_path)

    overwrite_and_restore("/file", MIB)
    old_id, new_id = sorted(list_lost_files(cluster))
    recover_file(cluster, old_id, "/old")
    recover_file(cluster, new_id, "/new")
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster, "later.backup")
    client = cluster.start_client("second")
    overwrite_and_restore("/new", 7)
    assert [file["path"] for file in list_lost_files(cluster).values()] == ["/new"]
    assert cluster.run_command("get", "/old", "-").stdout == "first"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="user 0 owns the copy")
def test_quota_of_user_0_does_not_limit_the_migration_of_another_users_file(start_cluster):
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    path = cluster.mount().path / "file"
    path.write_bytes(generate_bytes(2 * MIB))
    os.chown(path, os.geteuid() or 1000, -1)
    cluster.run_command("quota", "set", "--user", 0, "--bytes", MIB)
    result = cluster.run_command("migrate", "/file", "--stripe-unit=64K", check=False)
    assert result.returncode == 0, result.stderr

"""Writes that were never committed stay invisible, are reported, and free their space."""

import signal

from cluster.workloads import MIB, ExpectedFiles, assert_same_bytes, expect_error, generate_bytes
from support.client import ErrorCode
from support.processes import wait_until
from support.protocol import ManualSession, Protocol

UNCOMMITTED_SIZE = 500 * 10**6


def wait_for_lost_transaction(cluster, path):
    wait_until(lambda: cluster.run_json_command("stat", path)["lost_transaction_count"] == 1,
               f"stat reports the lost transaction of {path}")


def test_killed_writer_leaves_no_visible_byte_and_no_space(start_cluster):
    cluster = start_cluster(lease="3s")
    files = ExpectedFiles(cluster)
    files.write_range("/file", 0, MIB)
    writer = cluster.start_client()
    file = writer.open_file("/file", "w")
    for offset in range(0, UNCOMMITTED_SIZE, 10**7):
        file.write(offset, generate_bytes(10**7))
    wait_until(lambda: cluster.get_disk_usage() > UNCOMMITTED_SIZE, "the batches are stored")
    assert cluster.run_json_command("stat", "/file")["open_transaction_count"] == 1
    writer.process.kill()
    files.verify_files()

    files.write_range("/file", UNCOMMITTED_SIZE + 1, 1000)
    files.verify_files()
    wait_for_lost_transaction(cluster, "/file")
    assert cluster.run_json_command("stat", "/file")["open_transaction_count"] == 0
    assert str(writer.client_id) in cluster.read_log(cluster.get_active_metadata_server())
    wait_until(lambda: cluster.get_disk_usage() < 50 * MIB, "the space is free")
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_all_nodes()
    files.verify_files()


def test_handle_fails_for_good_after_the_lease_expires(start_cluster):
    cluster = start_cluster(lease="3s")
    files = ExpectedFiles(cluster)
    writer = cluster.start_client()
    file = writer.open_file("/file", "w")
    file.write(0, generate_bytes(8 * MIB))
    writer.process.send_signal(signal.SIGSTOP)
    wait_for_lost_transaction(cluster, "/file")
    files.write_range("/file", 4 * MIB, 100)
    writer.process.send_signal(signal.SIGCONT)
    for call in (file.sync, lambda: file.write(0, b"late"), file.sync, file.close):
        with expect_error():
            call()
    files.verify_files()

    writer.write_file("/other", b"under a new lease")
    assert cluster.start_client().read_file("/other") == b"under a new lease"


def test_metadata_server_refuses_a_late_commit(start_cluster):
    cluster = start_cluster(lease="3s")
    session = ManualSession(Protocol(cluster.start_client()))
    requests = {}
    for path in ("/in-time", "/late"):
        session.renew_lease()
        requests[path] = session.write_transaction(path, session.open_file(path), b"data")
    assert session.commit_transaction(requests["/in-time"])["is_applied"]
    wait_for_lost_transaction(cluster, "/late")
    assert session.connect()["is_expired"]
    with expect_error(ErrorCode.EXPIRED, ErrorCode.BAD_STATEID):
        session.commit_transaction(requests["/late"])
    reader = cluster.start_client()
    assert_same_bytes(reader.read_file("/in-time"), b"data", "/in-time")
    assert_same_bytes(reader.read_file("/late"), b"", "/late")


def test_growing_truncate_does_not_expose_aborted_writes(cluster):
    file = cluster.start_client().open_file("/file", "w")
    file.write(0, generate_bytes(32 * MIB))
    file.abort()
    wait_for_lost_transaction(cluster, "/file")
    client = cluster.start_client()
    with client.open_file("/file", "w") as file:
        file.truncate(33 * MIB)
    assert_same_bytes(client.read_file("/file"), bytes(33 * MIB), "/file")

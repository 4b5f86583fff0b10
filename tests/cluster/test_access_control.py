"""Wrong keys, tickets, rights and frames are refused, and harm nothing."""

import contextlib
import random
import socket
import subprocess

import pytest

from cluster.workloads import ExpectedFiles, expect_error
from support.client import ClientError, ErrorCode, make_location
from support.processes import wait_until
from support.protocol import ManualSession, Protocol

DENIED = ErrorCode.ACCESS_DENIED, ErrorCode.NOT_PERMITTED


def start_user_client(cluster, user_id):
    cluster.run_command("keygen", "--dir", cluster.directory, "--user", user_id)
    return cluster.start_client(
        config_path=cluster.write_client_config(key_file=f"user-{user_id}.key"))


def list_server_addresses(cluster):
    return [cluster.read_node_config(node)["listen_address"]
            for node in ("ds0", cluster.get_active_metadata_server())]


def test_key_files_are_private(cluster):
    modes = {path.stat().st_mode & 0o777 for path in cluster.directory.glob("*.key")}
    assert modes == {0o600}


def test_key_of_another_cluster_is_refused(cluster, work_directory):
    cluster.run_command("keygen", "--dir", work_directory / "keys")
    config_path = cluster.write_client_config(key_file=str(work_directory / "keys/operator.key"))
    result = cluster.run_command("ls", "/", "--config", config_path, check=False)
    assert result.returncode != 0 and "key" in result.stderr
    protocol = Protocol(cluster.start_client(config_path=config_path))
    for address in list_server_addresses(cluster):
        with expect_error(ErrorCode.UNAUTHENTICATED):
            protocol.call_server(address, "Ping", {})


def test_client_key_has_no_operator_or_server_rights(cluster):
    ExpectedFiles(cluster).write_files(count=1)
    config_path = cluster.write_client_config(key_file="client.key")
    for command in ("drain ds0", "undrain ds0", "rebalance", "scrub", "recall /file0", "evict 2"):
        result = cluster.run_command(*command.split(), "--config", config_path, check=False)
        assert result.returncode != 0 and "operator" in result.stderr, command
    data_address, metadata_address = list_server_addresses(cluster)
    for client in (cluster.start_client(config_path=config_path), cluster.start_client()):
        protocol = Protocol(client)
        with expect_error(*DENIED):
            protocol.call_server(metadata_address, "Register", {"name": "ds0"})
        for method_id in [72, 73, *range(100, 120)]:
            with expect_error(*DENIED, ErrorCode.NOT_SUPPORTED):
                protocol.exchange_frames(data_address, method_id, b"")


def test_user_key_opens_no_file_of_another_user(cluster):
    def open_file(client, user_id, access, **request):
        context = {"credentials": {"user_id": user_id, "group_ids": [user_id]}}
        return client.open_file("/shared/private", access, context=context, **request)

    cluster.start_client().make_directory("/shared")
    open_file(start_user_client(cluster, 5001), 5001, "w", mode=0o600).close()
    other_client = start_user_client(cluster, 5002)
    for claimed_user_id in (5002, 5001, 0):
        for access in ("r", "w"):
            with expect_error(*DENIED):
                open_file(other_client, claimed_user_id, access)


def test_ticket_grants_only_what_it_names(cluster):
    ExpectedFiles(cluster).write_files(count=1)
    client = cluster.start_client()
    protocol = Protocol(client)
    address = protocol.describe_placement("/file0")[0][0]["address"]
    ticket = client.open_file("/file0").get_ticket()
    assert len(protocol.send_read(address, ticket)) == 8
    with expect_error(ErrorCode.BAD_TICKET):
        protocol.send_write(address, ticket)
    with expect_error(ErrorCode.BAD_TICKET):
        protocol.send_read(address, client.open_file("/file0", "w").get_ticket())
    for index in range(len(ticket)):
        altered_ticket = ticket[:index] + bytes([ticket[index] ^ 1]) + ticket[index + 1:]
        with expect_error(ErrorCode.BAD_TICKET):
            protocol.send_read(address, altered_ticket)


def test_client_cannot_commit_the_layout_of_another_client(cluster):
    owner, other = (ManualSession(Protocol(cluster.start_client())) for _ in range(2))
    request = owner.write_transaction("/file", owner.open_file("/file"), b"data")
    with expect_error(ErrorCode.BAD_STATEID, *DENIED):
        other.commit_transaction(request)
    assert owner.commit_transaction(request)["is_applied"]


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_etcd_is_closed_to_clients(cluster, scheme):
    assert cluster.run_etcdctl("get", "any").returncode == 0
    result = subprocess.run(
        ["etcdctl", f"--endpoints={scheme}://{cluster.list_etcd_endpoints()[0]}",
         "--insecure-skip-tls-verify", "--command-timeout=2s", "get", "any"], capture_output=True)
    assert result.returncode != 0


def test_bytes_that_are_no_handshake_close_the_connection(cluster):
    files = ExpectedFiles(cluster).write_files(count=1)
    for address in list_server_addresses(cluster):
        host, port = address.split(":")
        for data in (b"\xff" * 100000, bytes(100000), random.randbytes(100000)):
            with socket.create_connection((host, port), timeout=60) as connection:
                with contextlib.suppress(ConnectionError):
                    connection.sendall(data)
                    wait_until(lambda: not connection.recv(65536), "the server disconnects")
    files.verify_files()


def test_malformed_and_oversized_frames_get_errors(cluster):
    files = ExpectedFiles(cluster).write_files(count=1)
    protocol = Protocol(cluster.start_client())
    for address in list_server_addresses(cluster):
        for method_id in [*range(1, 120), 65535]:
            with expect_error():
                protocol.exchange_frames(address, method_id, b"\xff" * 20)
        for options in ({"body": bytes(33 << 20)}, {"body": b"", "payload": bytes(17 << 20)},
                        {"body": b"", "kind": 9}):
            with expect_error() as caught:
                protocol.exchange_frames(address, 63, **options)
            assert caught.value.code != ErrorCode.TIMEOUT
    files.verify_files()


def test_requests_with_altered_fields_crash_no_server(cluster):
    """Valid requests with random bytes replaced reach the checks behind the parser."""
    files = ExpectedFiles(cluster).write_files(count=1)
    protocol = Protocol(cluster.start_client(config_path=cluster.write_client_config(
        key_file="client.key")))
    session = ManualSession(protocol)
    layout = session.open_file("/scratch")
    commit = session.write_transaction("/scratch", layout, b"data")
    common = {"layout_id": layout["layout_id"], "range": {"offset": 5, "end": 1 << 40}}
    requests = {
        "LayoutCommit": commit, "LayoutReturn": {**common, "retained_iomode": 2},
        "SyncRead": common,
        "LayoutGet": {"layout_id": layout["layout_id"], "iomode": 3, "required": common["range"]},
        "LayoutError": {"layout_id": layout["layout_id"], "server_id": 100},
        "SetLock": {"file_id": layout["file_id"], "lock": {"type": 2, "range": common["range"]}},
        "MakeNode": {"location": make_location("/node"), "mode": 0o100644, "striping": {
            "stripe_unit": 1 << 20, "stripe_count": 3, "mirror_count": 2, "size_hint": 1 << 40}}}
    address = protocol.locate_metadata_server()
    for method, request in [*requests.items()] * 100:
        context = {} if method in ("SyncRead", "LayoutError") else {
            "context": session.create_context()}
        body = bytearray(protocol.encode_message(f"{method}.Request", {**request, **context}))
        body[random.randrange(len(body))] = random.choice([0, 1, 127, 255, random.randrange(256)])
        try:
            protocol.exchange_frames(address, protocol.get_method_id(method), body, timeout=1)
        except ClientError:
            session.connect()
    files.verify_files()

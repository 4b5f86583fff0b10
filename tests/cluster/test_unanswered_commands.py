"""A command that repeats its request before the first reply does not make its change again."""

import contextlib

import pytest

from support.client import ClientError, encode_bytes
from support.cluster import Cluster, get_server_status
from support.processes import pause_process
from support.protocol import Protocol

# Shorter than the wait of each request below.
REPLY_TIMEOUT_SECONDS = 0.5
parametrize_failover = pytest.mark.parametrize("has_failover", [False, True])


def call_like_command(protocol: Protocol, method: str, request: dict, timeout: float = 60) -> None:
    """Sends `request`, and updates its send_time after each refusal as outdated."""
    while True:
        if "send_time" not in request:
            request["send_time"] = protocol.call_metadata_server("Probe", {})["time"]
        try:
            protocol.call_metadata_server(method, request, timeout)
            return
        except ClientError as error:
            if "precedes another change" not in str(error):
                raise
            del request["send_time"]


def send_unanswered_request(cluster: Cluster, protocol: Protocol, method: str, request: dict,
                            has_failover: bool) -> None:
    with pytest.raises(ClientError, match="no reply"):
        call_like_command(protocol, method, request, REPLY_TIMEOUT_SECONDS)
    if has_failover:
        cluster.kill_nodes(cluster.get_active_metadata_server())  # The status awaits the journal.


def is_key_revoked(cluster: Cluster) -> bool:
    return any(key["is_revoked"] for key in cluster.run_json_command("key", "list")["keys"])


@pytest.mark.parametrize("is_undone", [False, True])
@parametrize_failover
def test_repeated_revocation_keeps_a_later_change(start_cluster, has_failover: bool,
                                                  is_undone: bool) -> None:
    cluster = start_cluster(data_servers=2)
    protocol = Protocol(cluster.start_client("operator"))
    config_path = cluster.write_client_config(key_file=str(cluster.directory / "client.key"))
    cluster.start_client(config_path=config_path).open_file("/file", "w").write(0, b"data")
    request = {"name": encode_bytes("client"), "is_revoked": True}
    with pause_process(cluster.get_pid("ds0")):  # The reply waits for the eviction's fence.
        send_unanswered_request(cluster, protocol, "SetKeyPolicy", request, has_failover)
        assert is_key_revoked(cluster)
        if is_undone:
            with contextlib.suppress(ClientError):
                call_like_command(protocol, "SetKeyPolicy", {
                    "name": request["name"], "is_revoked": False}, REPLY_TIMEOUT_SECONDS)
            assert not is_key_revoked(cluster)
        call_like_command(protocol, "SetKeyPolicy", request)
    assert is_key_revoked(cluster) != is_undone


@parametrize_failover
def test_repeated_quota_request_keeps_a_later_limit(start_cluster, has_failover: bool) -> None:
    cluster = start_cluster(data_servers=2)
    protocol, writer = Protocol(cluster.start_client("operator")), cluster.start_client()
    writer.open_file("/file", "w").write(0, b"data")
    request = {"subject": {"kind": "QUOTA_KIND_DIRECTORY", "path": encode_bytes("/")},
               "max_bytes": 1 << 20}
    with pause_process(writer.process.pid):  # The reply waits for the recall of its grant.
        send_unanswered_request(cluster, protocol, "SetQuota", request, has_failover)
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", "1T")
        call_like_command(protocol, "SetQuota", request)
    [quota] = cluster.run_json_command("quota", "show", "--directory", "/")["quotas"]
    assert quota["limit_bytes"] == 1 << 40


def test_repeated_removal_keeps_a_server_that_has_joined_again(start_cluster) -> None:
    cluster = start_cluster(data_servers=3)
    protocol = Protocol(cluster.start_client("operator"))
    cluster.run_command("drain", "ds0", "--wait")
    cluster.kill_nodes("ds0")  # The reply waits until its permission to serve has expired.
    request = {"server_name": "ds0"}
    send_unanswered_request(cluster, protocol, "RemoveServer", request, has_failover=True)
    cluster.start_node("ds0")
    cluster.wait_for_status(lambda status: get_server_status(status, "ds0"), "ds0 has joined")
    cluster.run_command("drain", "ds0", "--wait")
    with pytest.raises(ClientError, match="has joined the cluster again"):
        call_like_command(protocol, "RemoveServer", request)
    assert get_server_status(cluster.get_status(), "ds0")["state"] == "drained"

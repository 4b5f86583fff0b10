"""A delayed copy of a command's request does not undo a later command."""

import pytest

from cluster.test_operations import get_server_status
from support.client import ClientError
from support.protocol import Protocol


def make_drain_request(protocol: Protocol) -> dict:
    return {"server_name": "ds1", "is_draining": True,
            "send_time": protocol.call_metadata_server("Probe", {})["time"]}


def is_draining(cluster) -> bool:
    return get_server_status(cluster.get_status(), "ds1")["state"].startswith("drain")


def test_copy_of_a_drain_request_does_not_undo_the_undrain(cluster) -> None:
    """The copy succeeds, because after kRetryLater a waiting command would send a new request."""
    protocol = Protocol(cluster.start_client("operator"))
    request = make_drain_request(protocol)
    protocol.call_metadata_server("SetDraining", request)
    cluster.run_command("undrain", "ds1")
    protocol.call_metadata_server("SetDraining", request)
    assert not is_draining(cluster)


def test_delayed_drain_request_does_not_undo_the_undrain(cluster) -> None:
    protocol = Protocol(cluster.start_client("operator"))
    request = make_drain_request(protocol)
    cluster.run_command("undrain", "ds1")
    with pytest.raises(ClientError, match="precedes another change"):
        protocol.call_metadata_server("SetDraining", request)
    assert not is_draining(cluster)


def test_copy_of_a_drain_request_is_recognized_after_a_failover(cluster) -> None:
    protocol = Protocol(cluster.start_client("operator"))
    request = make_drain_request(protocol)
    protocol.call_metadata_server("SetDraining", request)
    cluster.kill_nodes(cluster.get_active_metadata_server())
    cluster.run_command("undrain", "ds1")
    protocol.call_metadata_server("SetDraining", request)
    assert not is_draining(cluster)


def test_copy_of_a_scrub_request_gets_the_first_reply_after_a_restart(cluster) -> None:
    protocol = Protocol(cluster.start_client("operator"))
    request = {"send_time": protocol.call_metadata_server("Probe", {})["time"]}
    reply = protocol.call_metadata_server("StartScrub", request)
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    for node in cluster.list_nodes("mds"):
        cluster.start_node(node)
    cluster.wait_until_healthy()
    assert protocol.call_metadata_server("StartScrub", request) == reply

"""A delayed copy of a command's request does not undo a later command."""

import pytest

from cluster.test_operations import get_server_status
from support.client import ClientError
from support.protocol import Protocol


def test_copy_of_a_drain_request_does_not_undo_the_undrain(cluster) -> None:
    protocol = Protocol(cluster.start_client("operator"))
    request = {"server_name": "ds1", "is_draining": True,
               "send_time": protocol.call_metadata_server("Probe", {})["time"]}
    protocol.call_metadata_server("SetDraining", request)
    cluster.run_command("undrain", "ds1")
    with pytest.raises(ClientError, match="precedes another change"):
        protocol.call_metadata_server("SetDraining", request)
    assert not get_server_status(cluster.get_status(), "ds1")["state"].startswith("drain")

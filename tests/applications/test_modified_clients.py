"""Byte limits hold against a client that ignores its quota grants."""

import errno
import os
import time
from collections.abc import Callable

import pytest

from applications.sharing import KIB, MIB, expect_errno, fail_over, get_usage
from cluster.workloads import expect_error
from support.client import MAX_FILE_SIZE, ClientError
from support.cluster import Cluster
from support.processes import wait_until
from support.protocol import ManualSession, Protocol

WRITTEN_BYTES = 64 * KIB


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "4K")
    return cluster


def request_writable_segment(session: ManualSession, layout: dict) -> None:
    session.protocol.call_metadata_server("LayoutGet", {
        "context": session.create_context(), "layout_id": layout["layout_id"],
        "iomode": "IOMODE_WRITE", "required": {"offset": 0, "end": MAX_FILE_SIZE}})


@pytest.mark.parametrize("report", [
    pytest.param({"written_bytes": WRITTEN_BYTES}, id="true"),
    pytest.param({"written_bytes": 0}, id="holes"),
    pytest.param({"written_bytes": 1, "end_offset": 1}, id="small_size")])
def test_modified_client_is_charged_and_stopped_at_its_next_grant(
        cluster: Cluster, report: dict[str, int]) -> None:
    session = ManualSession(Protocol(cluster.start_client()))
    layout = session.open_file("/file")
    commit = session.write_transaction("/file", layout, bytes(WRITTEN_BYTES))
    assert session.commit_transaction({**commit, **report, "close": True})["is_applied"]
    wait_until(lambda: get_usage(cluster, "--directory", "/")[0] == WRITTEN_BYTES,
               "the stored bytes are charged")

    session.renew_lease()
    layout = session.open_file("/file")
    with expect_error() as caught:
        session.protocol.send_write(session.protocol.describe_placement("/file")[0][0]["address"],
                                    layout["ticket"])
    assert "lacks IOMODE_WRITE" in str(caught.value)
    for request_grant in (lambda: request_writable_segment(session, layout),
                          lambda: session.open_file("/other")):
        with expect_error() as caught:
            request_grant()
        assert caught.value.errno == errno.EDQUOT

    fail_over(cluster)
    assert get_usage(cluster, "--directory", "/")[0] == WRITTEN_BYTES


def test_overdrawn_file_is_writable_after_a_truncate(cluster: Cluster) -> None:
    session = ManualSession(Protocol(cluster.start_client()))
    commit = session.write_transaction("/file", session.open_file("/file"), bytes(WRITTEN_BYTES))
    session.commit_transaction({**commit, "written_bytes": 1, "end_offset": 1, "close": True})
    wait_until(lambda: get_usage(cluster, "--directory", "/")[0] > 1,
               "the stored bytes are charged")
    path = cluster.mount().path / "file"
    with open(path, "r+b", buffering=0) as file, expect_errno(errno.EDQUOT):
        file.write(b"x")
    path.write_bytes(bytes(KIB))
    assert get_usage(cluster, "--directory", "/")[0] == KIB


def test_uncommitted_bytes_above_a_limit_end_the_layout(cluster: Cluster) -> None:
    session = ManualSession(Protocol(cluster.start_client()))
    commit = session.write_transaction("/file", session.open_file("/file"), bytes(WRITTEN_BYTES))

    def is_layout_revoked() -> bool:
        session.renew_lease()
        return cluster.get_status()["layout_count"] == 0

    wait_until(is_layout_revoked, "the unanswered recall has revoked the layout")
    with pytest.raises(ClientError):
        session.commit_transaction({**commit, "context": session.create_context()})
    assert get_usage(cluster, "--directory", "/")[0] == 0


def test_audit_charges_an_ordinary_client_nothing(cluster: Cluster) -> None:
    """It overwrites a file at the limit, and a sparse file, during several audits."""
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "8M")
    root = cluster.mount().path
    with open(root / "sparse", "wb", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(4 * MIB), 100 * MIB)
    deadline = time.monotonic() + 5
    with open(root / "dense", "wb", buffering=0) as file:
        while time.monotonic() < deadline:
            for _ in range(4):
                os.pwrite(file.fileno(), os.urandom(4 * MIB), 0)
                time.sleep(0.3)
            os.fsync(file.fileno())
    assert get_usage(cluster, "--directory", "/")[0] == 8 * MIB
    log = cluster.read_log("mds0")
    assert "have not reported" not in log and "grown past a limit" not in log

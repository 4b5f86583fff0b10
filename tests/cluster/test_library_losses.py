"""Known issues of library clients that lose uncommitted writes."""

import contextlib
import os
import signal

import pytest

from support.client import ClientError
from support.processes import wait_until

PART_SIZE = 1 << 20


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a client's own abort leaves no unreported loss")
def test_file_with_timed_out_writes_replaces_no_other(cluster):
    client = cluster.start_client()
    client.write_file("/state", b"O" * 2 * PART_SIZE)
    writer = cluster.start_client("writer", cluster.write_client_config(operation_timeout="5s"))
    file = writer.open_file("/state.tmp", "w")
    with contextlib.ExitStack() as stack:
        for node in cluster.list_nodes("ds"):
            cluster.pause_node(node)
            stack.callback(os.kill, cluster.get_pid(node), signal.SIGCONT)
        file.write(0, b"N" * PART_SIZE)
        wait_until(lambda: client.get_attributes("/state.tmp")["lost_transaction_count"],
                   "the writer aborts its writes")
    writer.process.kill()
    client.write_file("/state.tmp", b"N" * PART_SIZE, PART_SIZE)
    with contextlib.suppress(ClientError):
        client.rename_file("/state.tmp", "/state")
    zero_count = client.read_file("/state").count(0)
    assert zero_count == 0


@expect_failure("an unlock commits only if its owner holds a lock")
def test_unlock_without_a_lock_commits(cluster):
    file = cluster.start_client("writer").open_file("/file", "w")
    file.write(0, b"record")
    file.unlock()
    assert cluster.start_client().read_file("/file") == b"record"


@expect_failure("the library adds its uncommitted writes to the size")
def test_size_from_a_library_stat_survives_an_eviction(cluster):
    client = cluster.start_client()
    client.open_file("/file", "w").write(0, b"data")
    size = client.get_size("/file")
    cluster.run_command("evict", client.client_id)
    assert client.get_size("/file") >= size


@expect_failure("the library never reports which writes it has lost")
def test_file_with_repeated_writes_replaces_another(cluster):
    client = cluster.start_client()
    client.write_file("/state", b"old")
    file = client.open_file("/state.tmp", "w")
    file.write(0, b"head")
    file.sync()
    file.write(4, b"tail")
    cluster.run_command("evict", client.client_id)
    with pytest.raises(ClientError):
        file.close()
    client.write_file("/state.tmp", b"tail", 4)
    with contextlib.suppress(ClientError):
        client.rename_file("/state.tmp", "/state")
    assert client.read_file("/state") == b"headtail"


@expect_failure("a library client's rename skips its own writers")
def test_rename_commits_the_writes_of_the_same_client(cluster):
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    writer.open_file("/state.tmp", "w").write(0, b"new")
    writer.rename_file("/state.tmp", "/state")
    writer.process.kill()
    assert cluster.start_client().read_file("/state") == b"new"

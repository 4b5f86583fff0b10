"""Library clients that lose uncommitted writes."""

import contextlib
import errno
import fcntl
import os
import signal

import pytest

from support.client import ClientError
from support.processes import wait_until

PART_SIZE = 1 << 20


def expect_refused_rename(client):
    with pytest.raises(ClientError) as failure:
        client.rename_file("/state.tmp", "/state")
    assert failure.value.errno == errno.EIO
    assert client.read_file("/state") == b"old"


def lose_writes(client, pieces):
    file = client.open_file("/state.tmp", "w")
    file.write_pieces(pieces)
    file.abort()
    wait_until(lambda: client.get_attributes("/state.tmp")["open_transaction_count"] == 0,
               "the metadata server records the abort")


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


def test_unlock_without_a_lock_commits(cluster):
    file = cluster.start_client("writer").open_file("/file", "w")
    file.write(0, b"record")
    file.unlock()
    assert cluster.start_client().read_file("/file") == b"record"


def test_size_from_a_library_stat_survives_an_eviction(cluster):
    client = cluster.start_client()
    client.open_file("/file", "w").write(0, b"data")
    size = client.get_size("/file")
    cluster.run_command("evict", client.client_id)
    assert client.get_size("/file") >= size


def test_file_with_repeated_writes_replaces_another_after_a_full_rewrite(cluster):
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
    expect_refused_rename(client)
    client.write_file("/state.tmp", b"head")
    client.rename_file("/state.tmp", "/state")
    assert client.read_file("/state") == b"headtail"


def test_rename_commits_the_writes_of_the_same_client(cluster):
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    writer.open_file("/state.tmp", "w").write(0, b"new")
    writer.rename_file("/state.tmp", "/state")
    writer.process.kill()
    assert cluster.start_client().read_file("/state") == b"new"


@pytest.mark.parametrize("piece_count", [2, 2000])
def test_rename_is_refused_until_a_rewrite_reaches_the_last_lost_write(cluster, piece_count):
    client, writer = cluster.start_client(), cluster.start_client("writer")
    client.write_file("/state", b"old")
    client.write_file("/state.tmp", b"head")
    pieces = [(4 + 8 * index, b"part") for index in range(piece_count)]
    lose_writes(writer, pieces)
    expect_refused_rename(client)
    lose_writes(writer, pieces)
    expect_refused_rename(client)
    writer.write_file("/state.tmp", b"r" * pieces[-1][0])
    expect_refused_rename(client)
    with writer.open_file("/state.tmp", "w") as file:
        file.write_pieces(pieces[-1:])
    client.rename_file("/state.tmp", "/state")


def test_repeated_writes_do_not_hide_the_loss_of_another_client(cluster):
    client = cluster.start_client()
    client.write_file("/state", b"old")
    lose_writes(cluster.start_client("other"), [(0, b"head")])
    lose_writes(client, [(4, b"tail")])
    client.write_file("/state.tmp", b"tail", 4)
    expect_refused_rename(client)


def test_rewrite_by_another_client_allows_the_rename(cluster):
    client = cluster.start_client()
    client.write_file("/state", b"old")
    client.write_file("/state.tmp", b"head")
    lose_writes(cluster.start_client("other"), [(4, b"tail")])
    client.write_file("/state.tmp", b"headtail")
    client.rename_file("/state.tmp", "/state")
    assert client.read_file("/state") == b"headtail"


def test_library_listing_commits_the_writes_that_extend_a_file(cluster):
    writer = cluster.start_client("writer")
    writer.open_file("/file", "w").write(0, b"data")
    writer.list_directory("/")
    assert cluster.start_client().get_size("/file") == 4


@pytest.mark.parametrize("set_lock", [fcntl.lockf, fcntl.flock])
def test_unlock_without_a_lock_commits_on_a_mount(cluster, set_lock):
    client = cluster.start_client()
    with open(cluster.mount().path / "file", "wb", buffering=0) as file:
        file.write(b"record")
        set_lock(file, fcntl.LOCK_UN)
        assert client.read_file("/file") == b"record"

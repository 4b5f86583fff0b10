"""Truncates, reads and appends take effect in real-time order across clients."""

import concurrent.futures
import threading
import time

import pytest

from history.posix_client import PosixClient
from support.client import ClientError

MIB = 1 << 20


@pytest.fixture(params=["library", "mount"])
def clients(cluster, request):
    if request.param == "library":
        return [cluster.start_client() for _ in range(2)]
    return [PosixClient(str(cluster.mount().path)) for _ in range(2)]


def read_file(client, length=4 * MIB):
    handle = client.open_file("/file")
    content = handle.read(0, length)
    handle.close()
    return content


@pytest.mark.parametrize("size", [None, 0, 5])
def test_truncate_removes_uncommitted_writes_of_another_client(clients, size):
    """A `size` of None stands for O_TRUNC."""
    first = clients[0].open_file("/file", "w")
    first.write(0, b"old-old-old-old")
    second = clients[1].open_file("/file", "w", truncate=size is None)
    if size is not None:
        second.truncate(size)
    second.write(0, b"NEW")
    second.close()
    first.close()
    assert read_file(clients[0]) == (b"NEW-o" if size else b"NEW")


@pytest.mark.parametrize("is_writer_closed", [False, True])
def test_reader_sees_each_commit_without_a_sync(clients, is_writer_closed):
    """The small sequential reads start read-ahead, and the last one ends at the end of file."""
    writer = clients[0].open_file("/file", "w")
    reader = clients[1].open_file("/file")
    for version in range(1, 20):
        record = bytes([version]) * 512
        writer.write(0, record * (100 + version))
        if is_writer_closed:
            writer.close()
        else:
            writer.sync()
        for index in range(3 * version, 3 * version + 3):
            assert reader.read(512 * index, 512) == record
        if version % 4 == 0:
            assert reader.read(512 * (98 + version), 4096) == 2 * record
        if is_writer_closed:
            writer = clients[0].open_file("/file", "w")
    writer.close()
    reader.close()


def test_read_across_stripes_returns_whole_commits(cluster, clients):
    offset = MIB - 8
    writer = cluster.start_client().open_file("/file", "w")
    writer.write(offset, bytes(16))
    writer.sync()
    reader = clients[0].open_file("/file")
    stop_event = threading.Event()

    def overwrite_until_stopped():
        version = 0
        while not stop_event.is_set():
            version += 1
            writer.write(offset, 2 * version.to_bytes(8, "little"))
            writer.sync()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(overwrite_until_stopped)
        try:
            seen_contents = set()
            while len(seen_contents) < 200 and not future.done():
                content = reader.read(offset, 16)
                assert content[:8] == content[8:]
                seen_contents.add(content)
        finally:
            stop_event.set()
        future.result()
    reader.close()


def test_evicted_client_appends_at_the_current_end(cluster):
    evicted, other = cluster.start_client(), cluster.start_client()
    handle = evicted.open_file("/file", "w")
    handle.append(b"first ")
    handle.sync()
    cluster.run_command("evict", evicted.client_id)
    with other.open_file("/file", "w") as other_handle:
        other_handle.append(b"second ")
    assert handle.append(b"third") == len(b"first second ")
    handle.close()
    assert read_file(other) == b"first second third"


def test_write_after_a_clock_stop_wins_or_fails_with_the_cause(cluster):
    lagging, other = cluster.start_client(), cluster.start_client()
    lagging_handle, other_handle = (client.open_file("/file", "w") for client in (lagging, other))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(lagging.run_command, "stop_clock", milliseconds=300)
        time.sleep(0.2)
        other_handle.write(0, b"first")
        future.result()
    lagging_handle.write(0, b"later")
    other_handle.close()
    try:
        lagging_handle.close()
    except ClientError as error:
        assert "clock moved by" in str(error)
        lagging.write_file("/file", b"later")
    assert read_file(other) == b"later"
    assert "paused virtual machine" in cluster.get_client_log_path("client").read_text()


@pytest.mark.parametrize("ppm", [-900, 500])
def test_clock_drift_costs_only_time(cluster, ppm):
    clients = [cluster.start_client() for _ in range(2)]
    clients[0].run_command("set_clock_drift", ppm=ppm)
    handles = [client.open_file("/file", "w") for client in clients]
    for index in range(8):
        time.sleep(0.5)  # The clocks diverge between probes.
        handles[index % 2].write(5 * index, b"first")
        handles[1 - index % 2].write(5 * index, b"later")
    for handle in handles:
        handle.close()
    assert read_file(clients[1]) == 8 * b"later"

"""Library programs that finish their file after the end of their lease."""

import signal
import sys

import pytest

from support.build import LIBRARY_BUILD_DIRECTORY
from support.client import ClientError
from support.processes import wait_until

STOP_BEFORE_CLOSE = """
import ctypes, os, signal, sys
library, client, file = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
library.leasefs_connect(None, ctypes.byref(client))
library.leasefs_open(client, sys.argv[2].encode(), os.O_WRONLY, 0, None, ctypes.byref(file))
signal.raise_signal(signal.SIGSTOP)
os._exit(library.leasefs_close(file))
"""


def make_column(index):
    return [(12 * row + 4 * index, b"part") for row in range(300)]


def test_writes_that_are_repeated_since_the_last_sync_need_a_full_rewrite(cluster):
    client = cluster.start_client()
    client.write_file("/state", b"old")
    with client.open_file("/state.tmp", "w") as file:
        file.write_pieces(make_column(0))
    file = client.open_file("/state.tmp", "w")
    file.write_pieces(make_column(1))
    client.get_size("/state.tmp")
    file.write_pieces(make_column(2))
    cluster.run_command("evict", client.client_id)
    with pytest.raises(ClientError):
        file.close()
    with client.open_file("/state.tmp", "w") as file:
        file.write_pieces(make_column(1) + make_column(2))
    with pytest.raises(ClientError):
        client.rename_file("/state.tmp", "/state")
    with client.open_file("/state.tmp", "w") as file:
        file.write_pieces(make_column(0))
    client.rename_file("/state.tmp", "/state")


@pytest.mark.parametrize("row", [0, 150, 299])
def test_one_unrepeated_byte_of_a_column_keeps_the_rename_refused(cluster, row):
    client, pieces = cluster.start_client(), make_column(2)
    client.write_file("/state", b"old")
    file = client.open_file("/state.tmp", "w")
    file.write_pieces(pieces)
    cluster.run_command("evict", client.client_id)
    with pytest.raises(ClientError):
        file.close()
    offset, content = pieces[row]
    pieces[row] = (offset, content[:3])
    with client.open_file("/state.tmp", "w") as file:
        file.write_pieces(make_column(0) + make_column(1) + pieces)
    with pytest.raises(ClientError):
        client.rename_file("/state.tmp", "/state")
    with client.open_file("/state.tmp", "w") as file:
        file.write_pieces(make_column(2))
    client.rename_file("/state.tmp", "/state")


def test_file_that_is_closed_after_an_expiry_replaces_another(start_cluster):
    cluster = start_cluster(lease="4s")
    client, writers = cluster.start_client(), {}
    client.write_file("/state", b"old")
    for path in [f"/{index}" for index in range(8)]:
        client.write_file(path, b"new")
        writers[path] = cluster.start_process(
            [sys.executable, "-c", STOP_BEFORE_CLOSE, LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so",
             path], "writer")
    for path, writer in writers.items():
        wait_until(lambda: client.get_attributes(path)["may_be_incomplete"], "the lease ends")
        writer.send_signal(signal.SIGCONT)
        assert writer.wait(60) == 0
    for path in writers:
        client.rename_file(path, "/state")

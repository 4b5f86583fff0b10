"""Several handles of one file in one client behave as they do on a local file system."""

import os
import random

import pytest

from cluster.workloads import MIB, ExpectedFiles, assert_same_bytes, generate_bytes
from history.posix_client import PosixClient
from support.client import make_location


@pytest.fixture(params=["library", "mount"])
def client(cluster, request):
    if request.param == "library":
        return cluster.start_client()
    return PosixClient(str(cluster.mount().path))


def test_byte_exact_calls_match_a_byte_array(cluster, client):
    files = ExpectedFiles(cluster)
    files.record_write("/file", 0, b"")
    content = files.contents["/file"]
    writers = [client.open_file("/file", access) for access in ("w", "rw", "rw")]
    appender = client.open_file("/file", "w")
    readers = [*writers[1:], client.open_file("/file")]
    for _ in range(300):
        choice = random.random()
        data = generate_bytes(int((2 * MIB) ** random.random() ** 2))
        if choice < 0.6:
            offset = random.randrange(len(content) + 10000)
            random.choice(writers).write(offset, data)
            files.record_write("/file", offset, data)
        elif choice < 0.7:
            appender.append(data)
            content.extend(data)
        elif choice < 0.75:
            random.choice([*writers, *readers]).sync()
        else:
            offset = random.randrange(len(content) + 1)
            assert_same_bytes(random.choice(readers).read(offset, MIB),
                              content[offset:offset + MIB], f"the read at {offset}")
    for handle in {*writers, *readers, appender}:
        handle.close()
    files.verify_files()


def truncate_handle(client):
    handle = client.open_file("/file", "w")
    handle.truncate(0)
    handle.close()


def truncate_path(client):
    if isinstance(client, PosixClient):
        os.truncate(client.resolve_path("/file"), 0)
    else:
        client.call_library(
            "SetAttributes", request={"location": make_location("/file"), "size": 0})


def truncate_at_open(client):
    if isinstance(client, PosixClient):
        os.close(os.open(client.resolve_path("/file"), os.O_WRONLY | os.O_TRUNC))
    else:
        client.open_file("/file", "w", truncate=True).close()


@pytest.mark.parametrize("truncate_file", [truncate_handle, truncate_path, truncate_at_open])
def test_truncate_removes_uncommitted_writes_of_another_handle(cluster, client, truncate_file):
    writer = client.open_file("/file", "w")
    writer.write(0, b"uncommitted")
    truncate_file(client)
    writer.close()
    assert cluster.start_client().read_file("/file") == b""

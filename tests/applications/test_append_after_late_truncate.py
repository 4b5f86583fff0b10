"""Writes after a truncate that has timed out, which the metadata server may still apply."""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterator
from io import FileIO
from pathlib import Path

import pytest

from support.client import Client
from support.cluster import Cluster
from support.processes import pause_process

TIMEOUT_SECONDS = 2
# After 8 transactions an append sends no write notice, which would cancel the truncate.
OLD_CONTENT = b"0123456789ab"


@contextlib.contextmanager
def open_log(cluster: Cluster, other_client: Client) -> Iterator[FileIO]:
    """Yields a descriptor on a mount with O_APPEND. `other_client` keeps the file open too."""
    other_client.open_file("/log", "w").append(OLD_CONTENT[:1])
    config_path = cluster.write_client_config(operation_timeout=f"{TIMEOUT_SECONDS}s")
    with open(cluster.mount(config_path=config_path).path / "log", "a+b", buffering=0) as file:
        for byte in OLD_CONTENT[1:]:
            file.write(bytes([byte]))
            os.fsync(file.fileno())
        time.sleep(1)  # The server refuses a late truncate directly after a commit.
        yield file


def start_late_read(file: FileIO) -> None:
    """The read renews the view lease directly before the timeout, so that an append needs none."""
    threading.Timer(TIMEOUT_SECONDS - 0.08, os.pread, (file.fileno(), 100, 0)).start()


@pytest.mark.parametrize("has_reader", [False, True])
def test_append_after_a_timed_out_truncate_leaves_no_gap(
        start_cluster: Callable[..., Cluster], has_reader: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="60s")
    other_client = cluster.start_client("other")
    with open_log(cluster, other_client) as file:
        with pause_process(other_client.process.pid):  # A truncate to 0 waits for this writer.
            if has_reader:
                start_late_read(file)
            with pytest.raises(TimeoutError):
                file.truncate(0)
            file.write(b"record")
        time.sleep(1)
    assert other_client.read_file("/log") in (b"", b"record", OLD_CONTENT + b"record")


@pytest.mark.parametrize("method, resumes_before_append", [
    ("ftruncate", True), ("ftruncate", False), ("truncate", False), ("O_TRUNC", False)])
def test_timed_out_truncate_precedes_a_later_append_or_has_no_effect(
        start_cluster: Callable[..., Cluster], method: str, resumes_before_append: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="60s")
    other_client = cluster.start_client("other")
    with open_log(cluster, other_client) as file, contextlib.ExitStack() as pause:
        pause.enter_context(pause_process(other_client.process.pid))
        start_late_read(file)
        with pytest.raises(TimeoutError):
            if method == "O_TRUNC":
                Path(file.name).write_bytes(b"")
            else:
                os.truncate(file.fileno() if method == "ftruncate" else file.name, 0)
        if resumes_before_append:
            pause.close()
            time.sleep(0.05)
        file.write(b"record")
        pause.close()
        time.sleep(1)
    assert other_client.read_file("/log") in (b"record", OLD_CONTENT + b"record")

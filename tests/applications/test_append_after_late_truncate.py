"""Writes after a truncate that a signal has ended, and that the server may still apply."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from io import FileIO
from pathlib import Path

import pytest

from support.client import Client
from support.cluster import Cluster
from support.processes import pause_process

SIGNAL_DELAY = 1.5
INTERRUPTION_DELAY = SIGNAL_DELAY + 0.5
# After 8 transactions an append sends no write notice, which would cancel the truncate.
OLD_CONTENT = b"0123456789ab"


@contextlib.contextmanager
def open_log(cluster: Cluster, other_client: Client) -> Iterator[FileIO]:
    """Yields a descriptor on a mount with O_APPEND. `other_client` keeps the file open too."""
    other_client.open_file("/log", "w").append(OLD_CONTENT[:1])
    with open(cluster.mount().path / "log", "a+b", buffering=0) as file:
        for byte in OLD_CONTENT[1:]:
            file.write(bytes([byte]))
            os.fsync(file.fileno())
        time.sleep(1)  # The server refuses a late truncate directly after a commit.
        yield file


def start_late_read(file: FileIO) -> None:
    """The read renews the view lease just before the truncate ends, so an append needs none."""
    threading.Timer(INTERRUPTION_DELAY - 0.08, os.pread, (file.fileno(), 100, 0)).start()


@contextlib.contextmanager
def expect_interruption() -> Iterator[None]:
    """The body blocks in a call, which a caught signal ends with ETIMEDOUT."""
    previous_handler = signal.signal(signal.SIGHUP, lambda *_: None)
    timer = threading.Timer(SIGNAL_DELAY, signal.pthread_kill,
                            (threading.get_ident(), signal.SIGHUP))
    timer.start()
    try:
        with pytest.raises(TimeoutError):
            yield
    finally:
        timer.join()
        signal.signal(signal.SIGHUP, previous_handler)


def append_record(file: FileIO, pause: contextlib.ExitStack) -> None:
    """The append may wait for the truncate, so the pause ends during it or a second later."""
    timer = threading.Timer(1, pause.close)
    timer.start()
    file.write(b"record")
    timer.join()
    time.sleep(1)


@pytest.mark.parametrize("has_reader", [False, True])
def test_append_after_a_timed_out_truncate_leaves_no_gap(
        start_cluster: Callable[..., Cluster], has_reader: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="60s")
    other_client = cluster.start_client("other")
    with open_log(cluster, other_client) as file, contextlib.ExitStack() as pause:
        # A truncate to 0 waits for this writer.
        pause.enter_context(pause_process(other_client.process.pid))
        if has_reader:
            start_late_read(file)
        with expect_interruption():
            file.truncate(0)
        append_record(file, pause)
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
        with expect_interruption():
            if method == "O_TRUNC":
                Path(file.name).write_bytes(b"")
            else:
                os.truncate(file.fileno() if method == "ftruncate" else file.name, 0)
        if resumes_before_append:
            pause.close()
            time.sleep(0.05)
        append_record(file, pause)
    assert other_client.read_file("/log") in (b"record", OLD_CONTENT + b"record")

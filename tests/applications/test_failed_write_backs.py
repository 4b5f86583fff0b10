"""The number of journal writes for which an unlock after stores into a mapping waits."""

import errno
import os
from pathlib import Path

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.marks import needs_shared_mappings
from applications.system_calls import expect_error
from support.metrics import fetch_metrics

PAGE_COUNT = 256
RECORD_METRIC = "leasefs_metadata_journal_records_total"


def write_until_full(descriptor: int, write_size: int) -> None:
    with expect_error(errno.ENOSPC):
        while True:
            os.write(descriptor, os.urandom(write_size))


def fill_cluster(directory: Path, request: pytest.FixtureRequest) -> None:
    """The last file stays open, because its close would free its replacement reserve."""
    for write_size in (1 << 20, 1 << 12):
        with open(directory / f"filler{write_size}", "wb") as file:
            write_until_full(file.fileno(), write_size)
    descriptor = os.open(directory / "filler", os.O_WRONLY | os.O_CREAT)
    request.addfinalizer(lambda: os.close(descriptor))
    write_until_full(descriptor, 1 << 12)


@needs_shared_mappings
@pytest.mark.parametrize("is_full", [False, True])
def test_unlock_needs_no_journal_record_for_each_page(
        start_cluster, request: pytest.FixtureRequest, is_full: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="64MiB")
    directory = cluster.mount().path
    with start_interpreter(directory / "file") as writer:
        execute_successfully(writer, "import fcntl, mmap",
                             f"os.ftruncate(descriptor, {PAGE_COUNT} * mmap.PAGESIZE)",
                             "mapping = mmap.mmap(descriptor, 0)",
                             "fcntl.lockf(descriptor, fcntl.LOCK_EX)")
        if is_full:
            fill_cluster(directory, request)
        execute_successfully(writer, "mapping[:] = os.urandom(len(mapping))")
        initial_count = fetch_metrics(cluster, "mds0")[RECORD_METRIC]
        result = execute_line(writer, "fcntl.lockf(descriptor, fcntl.LOCK_UN)")
        record_count = fetch_metrics(cluster, "mds0")[RECORD_METRIC] - initial_count
    assert result == ("EIO" if is_full else "ok")
    assert record_count < PAGE_COUNT // 2

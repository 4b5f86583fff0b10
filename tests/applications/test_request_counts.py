"""The requests that calls on a mount send to the metadata server."""

import os
import time

import pytest

from applications.system_calls import open_descriptor
from support.metrics import fetch_metrics

LARGE_FILE_SIZE = 2 << 20  # No directory lease covers such a file.

needs_tracing = pytest.mark.skipif(os.geteuid() != 0,
                                   reason="the mount may not be allowed to trace its callers")


def count_requests(cluster, function, *arguments,
                   metric="leasefs_metadata_request_duration_seconds_count"):
    """Returns the lowest count of several calls, which leaves out heartbeats and renewals."""
    node = cluster.get_active_metadata_server()
    counts = []
    for _ in range(20):
        before = fetch_metrics(cluster, node)[metric]
        function(*arguments)
        after = fetch_metrics(cluster, node)[metric]
        counts.append(after - before)
    return min(counts)


@needs_tracing
def test_path_takes_one_request(cluster):
    directory = cluster.mount().path / "a/b/c/d"
    directory.mkdir(parents=True)
    (directory / "file").write_bytes(bytes(LARGE_FILE_SIZE))
    for path in [directory, directory / "file", directory / "missing/file"]:
        assert count_requests(cluster, os.path.exists, path) == 1
    descriptors = []  # A close would send a request in the background.
    assert count_requests(cluster, lambda: descriptors.append(
        os.open(directory / str(len(descriptors)), os.O_CREAT | os.O_WRONLY))) == 2
    for descriptor in descriptors:
        os.close(descriptor)


@needs_tracing
def test_read_only_open_takes_one_request_and_no_journal_record(cluster):
    path = cluster.mount().path / "a/b/file"
    path.parent.mkdir(parents=True)
    path.write_bytes(bytes(LARGE_FILE_SIZE))
    descriptors = []  # A close would send a request in the background.
    assert count_requests(cluster, lambda: descriptors.append(os.open(path, os.O_RDONLY))) == 1
    for descriptor in descriptors:
        os.close(descriptor)
    assert count_requests(cluster, lambda: os.close(os.open(path, os.O_RDONLY)),
                          metric="leasefs_metadata_journal_records_total") == 0


@needs_tracing
def test_open_for_writing_takes_one_request_and_joins_the_layout(cluster):
    path = cluster.mount().path / "a/b/file"
    path.parent.mkdir(parents=True)
    descriptors = [os.open(path, os.O_CREAT | os.O_RDWR)]
    for flags in os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_CREAT:
        assert count_requests(
            cluster, lambda flags: descriptors.append(os.open(path, flags)), flags) == 1
    assert cluster.get_status()["layout_count"] == 1
    for descriptor in descriptors:
        os.close(descriptor)


@needs_tracing
def test_listing_brings_the_attributes_of_its_files(cluster):
    file_count = 100
    directory = cluster.mount().path
    for index in range(file_count):
        (directory / str(index)).write_bytes(bytes(index))
    time.sleep(1.1)  # Files get no lease in the second after a change.

    def check_sizes():
        assert sorted(entry.stat().st_size for entry in os.scandir(directory)) == [
            *range(file_count)]

    assert count_requests(cluster, check_sizes) < file_count / 2


def test_read_beside_the_only_writer_takes_no_request(cluster):
    path = cluster.mount().path / "file"
    with open_descriptor(path) as writer, open_descriptor(path, os.O_RDONLY) as reader:
        os.write(writer, b"data")

        def check_content():
            assert os.pread(reader, 100, 0) == b"data"

        assert count_requests(cluster, check_content) == 0


def test_read_modify_write_takes_no_request(cluster):
    def extend_file(descriptor):
        offset = os.lseek(descriptor, 0, os.SEEK_CUR)
        assert os.pread(descriptor, 100, offset) == b""
        os.write(descriptor, b"data")
        assert os.pread(descriptor, 100, offset) == b"data"

    with open_descriptor(cluster.mount().path / "file") as descriptor:
        assert count_requests(cluster, extend_file, descriptor) == 0

"""The requests that calls on a mount send to the metadata server."""

import os

import pytest

from applications.system_calls import open_descriptor
from support.metrics import fetch_metrics


def count_requests(cluster, function, *arguments):
    """Returns the lowest count of several calls, which leaves out heartbeats and renewals."""
    node = cluster.get_active_metadata_server()
    counts = []
    for _ in range(20):
        before = fetch_metrics(cluster, node)["leasefs_metadata_request_duration_seconds_count"]
        function(*arguments)
        after = fetch_metrics(cluster, node)["leasefs_metadata_request_duration_seconds_count"]
        counts.append(after - before)
    return min(counts)


@pytest.mark.skipif(os.geteuid() != 0, reason="the mount may not be allowed to trace its callers")
def test_path_takes_one_request(cluster):
    directory = cluster.mount().path / "a/b/c/d"
    directory.mkdir(parents=True)
    (directory / "file").touch()
    for path in [directory, directory / "file", directory / "missing/file"]:
        assert count_requests(cluster, os.path.exists, path) == 1
    descriptors = []  # A close would send a request in the background.
    assert count_requests(cluster, lambda: descriptors.append(
        os.open(directory / str(len(descriptors)), os.O_CREAT | os.O_WRONLY))) == 2
    for descriptor in descriptors:
        os.close(descriptor)


def test_read_modify_write_takes_no_request(cluster):
    def extend_file(descriptor):
        offset = os.lseek(descriptor, 0, os.SEEK_CUR)
        assert os.pread(descriptor, 100, offset) == b""
        os.write(descriptor, b"data")
        assert os.pread(descriptor, 100, offset) == b"data"

    with open_descriptor(cluster.mount().path / "file") as descriptor:
        assert count_requests(cluster, extend_file, descriptor) == 0

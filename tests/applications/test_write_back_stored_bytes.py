"""A quota bounds the bytes that the write-backs of a sparse file store."""

import contextlib
import mmap
import os
from collections.abc import Callable

import pytest

from applications.marks import needs_shared_mappings
from support.cluster import Cluster

LIMIT_BYTES = 1024 * 1024
PAGE_COUNT = 4096


@needs_shared_mappings
@pytest.mark.parametrize("call", ["pwrite", "store"])
def test_updates_of_sparse_pages_store_no_more_than_the_quota(
        start_cluster: Callable[..., Cluster], call: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", LIMIT_BYTES)
    cluster.run_command("mkdir", "--compression", "never", "/data")
    path = cluster.mount().path / "data" / "counters"
    offsets = range(0, PAGE_COUNT * mmap.PAGESIZE, mmap.PAGESIZE)
    with open(path, "wb") as file:
        file.truncate(offsets.stop)
        for offset in offsets:
            os.pwrite(file.fileno(), b"x", offset)
    with (contextlib.suppress(OSError), open(path, "r+b") as file,
          mmap.mmap(file.fileno(), 0) as mapping):
        for index, offset in enumerate(offsets):
            if call == "store":
                mapping[offset + 1] = 1
            else:
                os.pwrite(file.fileno(), b"\1", offset + 1)
            if index % 64 == 63:
                os.fsync(file.fileno())
    # The factor allows for the headers and the alignment of the records.
    assert cluster.get_disk_usage("ds0") <= 2 * LIMIT_BYTES

"""A write-back saves whole pages. In a file with holes, an update is charged as a write is."""

import contextlib
import mmap
import os
from pathlib import Path

import pytest

from applications.marks import needs_shared_mappings
from support.cluster import Cluster

LIMIT_BYTES = 128 * 1024


@needs_shared_mappings
@pytest.mark.parametrize("call", ["pwrite", "store"])
def test_updates_of_one_byte_of_a_sparse_file_fit_a_quota(cluster: Cluster, call: str) -> None:
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", LIMIT_BYTES)
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(open(cluster.mount().path / "counters", "w+b"))
        file.truncate(8 * LIMIT_BYTES)
        mapping = stack.enter_context(mmap.mmap(file.fileno(), 0))
        for value in range(1, 101):
            if call == "store":
                mapping[0] = value
            else:
                os.pwrite(file.fileno(), bytes([value]), 0)
            os.fsync(file.fileno())


def get_used_bytes(cluster: Cluster) -> int:
    quotas = cluster.run_json_command("quota", "show", "--directory", "/")["quotas"]
    return quotas[0]["used_bytes"]


def create_sparse_file(cluster: Cluster, size: int) -> Path:
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", LIMIT_BYTES)
    path = cluster.mount().path / "counters"
    path.touch()
    os.truncate(path, size)
    return path


@needs_shared_mappings
@pytest.mark.parametrize("pattern", ["reopened", "toggled", "scattered", "last page"])
def test_updates_are_charged_for_their_changed_bytes(cluster: Cluster, pattern: str) -> None:
    size = 8 * LIMIT_BYTES - 100
    path = create_sparse_file(cluster, size)
    offsets = {"scattered": range(0, 3 * mmap.PAGESIZE, 256), "last page": [size - 1]}.get(
        pattern, [5])
    values = [index % 2 if pattern == "toggled" else index for index in range(1, 62)]
    expected_content = bytearray(size)
    for batch in [[value] for value in values] if pattern == "reopened" else [values]:
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            for value in batch:
                for offset in offsets:
                    mapping[offset] = expected_content[offset] = value
                mapping.flush()
    page_offsets = {offset - offset % mmap.PAGESIZE for offset in offsets}
    page_bytes = sum(min(mmap.PAGESIZE, size - offset) for offset in page_offsets)
    assert get_used_bytes(cluster) == page_bytes + (len(values) - 1) * len(offsets)
    is_intact = (cluster.mount().path / path.name).read_bytes() == expected_content
    assert is_intact


@needs_shared_mappings
def test_updates_cannot_store_more_than_the_quota(cluster: Cluster) -> None:
    path = create_sparse_file(cluster, 8 * LIMIT_BYTES)
    with open(path, "r+b") as file:
        for offset in range(0, 8 * LIMIT_BYTES, mmap.PAGESIZE):
            os.pwrite(file.fileno(), b"x", offset)
    with pytest.raises(OSError), open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for offset in range(0, 8 * LIMIT_BYTES, mmap.PAGESIZE):
            mapping[offset + 1:offset + 1025] = b"y" * 1024
            mapping.flush()
    assert LIMIT_BYTES - mmap.PAGESIZE <= get_used_bytes(cluster) <= LIMIT_BYTES

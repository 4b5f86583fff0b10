"""A write-back saves a whole page, and a file with holes is charged for each one."""

import contextlib
import mmap
import os

import pytest

from applications.marks import needs_shared_mappings
from support.cluster import Cluster

LIMIT_BYTES = 128 * 1024


@needs_shared_mappings
@pytest.mark.parametrize("call", ["pwrite", pytest.param("store", marks=pytest.mark.xfail(
    strict=True, raises=OSError, reason="each write-back of the page counts as new data"))])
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

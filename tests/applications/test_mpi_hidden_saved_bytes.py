"""Committed bytes that a refused write makes unreadable, although ompio was not to change them."""

from collections.abc import Callable
from pathlib import Path

import pytest

from applications import test_mpi_origin_limits
from applications.test_mpi_unmarked_writes import (
    LINE_CAPACITIES, PROGRAM, Job, read_readable_bytes, set_quota)
from applications.test_mpi_unrecognized_errors import compile_program, make_expected_failure
from cluster.workloads import MIB
from support.cluster import Cluster

BLOCK_SIZE = 1024
# A collective write of every second block from `offset`. ompio reads the gaps and writes them back.
STRIDED_WRITE_COMMAND = f"""
    if (!strcmp(name, "write_strided")) {{
      MPI_Datatype blocks;
      MPI_Type_vector(count / {BLOCK_SIZE}, {BLOCK_SIZE}, {2 * BLOCK_SIZE}, MPI_CHAR, &blocks);
      MPI_Type_commit(&blocks);
      MPI_File_set_view(file, offset, MPI_CHAR, blocks, "native", MPI_INFO_NULL);
      result = -!!MPI_File_write_at_all(file, 0, data, count, MPI_CHAR, MPI_STATUS_IGNORE);
    }}
"""
STRIDED_PROGRAM = PROGRAM.replace("long result = 0;", "long result = 0;" + STRIDED_WRITE_COMMAND)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


@pytest.mark.parametrize("quota_mib", [100, pytest.param(1, marks=make_expected_failure(
    "the lost write covers the whole pwrite() of data sieving, including its gaps"))])
def test_refused_strided_write_leaves_the_bytes_in_its_gaps_readable(
        cluster: Cluster, tmp_path: Path, quota_mib: int) -> None:
    directory = cluster.mount().path
    (directory / "new").write_bytes(b"a" * MIB)
    set_quota(cluster, quota_mib * MIB)
    job = Job(cluster, compile_program(tmp_path, STRIDED_PROGRAM), directory)
    job.run_command("write_strided", MIB - 8 * BLOCK_SIZE, 8 * BLOCK_SIZE)
    job.wait_for_exit()
    assert read_readable_bytes(directory / "new", MIB - BLOCK_SIZE) == b"aaaa"


@pytest.mark.parametrize("is_in_library", [False, pytest.param(True, marks=make_expected_failure(
    "a stale address of ompio on the stack counts for a library's pwrite()"))])
def test_refused_posix_write_of_a_rank_leaves_the_older_bytes_readable(
        cluster: Cluster, tmp_path: Path, is_in_library: bool) -> None:
    directory = cluster.mount().path
    (directory / "log").write_bytes(b"old\n")
    job = Job(cluster, test_mpi_origin_limits.compile_program(tmp_path, is_in_library), directory)
    job.run_command("write", 0, 4096)
    job.run_command("sync")
    set_quota(cluster, 4096)
    for line_capacity in LINE_CAPACITIES:
        job.run_command("write", 0, 8)
        if job.run_command("write_log", 0, line_capacity) != -1:
            raise RuntimeError("the quota has not refused the write that extends the log")
    job.wait_for_exit()
    assert read_readable_bytes(directory / "log", 0) == b"old\n"

"""Failed writes of ompio with a strided file view, POSIX aio or an interposed library."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mpi_unmarked_writes import PROGRAM, Job, read_readable_bytes, set_quota
from cluster.workloads import MIB
from support.cluster import Cluster

BLOCK_SIZE = MIB // 2
BLOCK_COUNT = 6
ADDITIONAL_COMMANDS = r"""
    if (!strcmp(name, "set_view")) {
      MPI_Datatype blocks;
      MPI_Type_vector(offset, count, 2 * count, MPI_CHAR, &blocks);
      MPI_Type_commit(&blocks);
      result = -!!MPI_File_set_view(file, 0, MPI_CHAR, blocks, "native", MPI_INFO_NULL);
    }
    if (!strcmp(name, "reset_view")) {
      result = -!!MPI_File_set_view(file, 0, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
    }
    if (!strcmp(name, "iwrite")) {
      MPI_Request request;
      result = -(MPI_File_iwrite_at(file, offset, data, count, MPI_CHAR, &request) ||
                 MPI_Wait(&request, MPI_STATUS_IGNORE));
    }
"""
# Calls the C library through the PLT, and not through a pointer from dlsym().
INTERPOSER = r"""
#define _GNU_SOURCE
#include <unistd.h>

long write_count;

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  ++write_count;
  return pwrite64(descriptor, buffer, size, offset);
}
"""


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("mpi") / "commands"
    source = PROGRAM.replace("long result = 0;", "long result = 0;" + ADDITIONAL_COMMANDS)
    subprocess.run(["mpicc", "-x", "c", "-", "-o", path], input=source, text=True, check=True)
    return path


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1, lease="2s")


@pytest.mark.parametrize("command,quota_mib", [
    ("write", 100), ("iwrite", 1), ("write_all", 1), ("write", 1)])
def test_no_block_of_a_failed_strided_write_reads_as_zero(
        cluster: Cluster, program: Path, command: str, quota_mib: int) -> None:
    set_quota(cluster, quota_mib * MIB)
    directory = cluster.mount().path
    job = Job(cluster, program, directory)
    job.run_command("set_view", BLOCK_COUNT, BLOCK_SIZE)
    if job.run_command(command, 0, BLOCK_COUNT * BLOCK_SIZE) != 0:
        return  # The program has received the error.
    set_quota(cluster, 100 * MIB)
    end_offset = 2 * BLOCK_COUNT * BLOCK_SIZE
    job.run_command("reset_view")
    job.run_command("write", end_offset, 4)
    exit_code = job.wait_for_exit()
    zero_offsets = [offset for offset in range(0, end_offset, 2 * BLOCK_SIZE)
                    if 0 in read_readable_bytes(directory / "new", offset)]
    assert not zero_offsets, f"exit_code is {exit_code}"


@pytest.mark.parametrize("has_interposer", [False, True])
def test_refused_write_through_an_interposer_marks_the_file(
        cluster: Cluster, program: Path, tmp_path: Path, has_interposer: bool) -> None:
    library_path = tmp_path / "interposer.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
                   input=INTERPOSER, text=True, check=True)
    set_quota(cluster, MIB)
    launcher = ["env", f"LD_PRELOAD={library_path}"] if has_interposer else []
    job = Job(cluster, program, cluster.mount().path, launcher)
    results = [job.run_command("write", index * MIB, MIB) for index in range(3)]
    if (results, job.wait_for_exit()) == ([0, 0, 0], 0):
        assert cluster.run_json_command("stat", "/new")["is_incomplete"]

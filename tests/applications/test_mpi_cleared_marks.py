"""Later writes of ompio that clear the mark of a refused write without repeating its bytes."""

import errno
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mpi_unmarked_writes import PROGRAM, Job, rotate_checkpoint, set_quota
from applications.test_mpi_unrecognized_errors import compile_program
from cluster.workloads import MIB
from support.cluster import Cluster

BLOCK_SIZE = 64
BLOCK_COUNT = 100
ADDITIONAL_COMMANDS = r"""
    if (!strcmp(name, "set_view")) {  // Every second block of `count` bytes, from `offset`.
      MPI_Datatype blocks;
      MPI_Type_vector(4096, count, 2 * count, MPI_CHAR, &blocks);
      MPI_Type_commit(&blocks);
      result = -!!MPI_File_set_view(file, offset, MPI_CHAR, blocks, "native", MPI_INFO_NULL);
    }
    if (!strcmp(name, "write_shared")) {  // `offset` is the value of each byte.
      memset(data, offset, count);
      result = -!!MPI_File_write_shared(file, data, count, MPI_CHAR, MPI_STATUS_IGNORE);
    }
"""
# Open MPI selects this component if the ranks run on several machines.
LOCKED_FILE_LAUNCHER = ["env", "OMPI_MCA_sharedfp=lockedfile"]


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    source = PROGRAM.replace("long result = 0;", "long result = 0;" + ADDITIONAL_COMMANDS)
    return compile_program(tmp_path_factory.mktemp("mpi"), source)


def write_until_enospc(path: Path) -> None:
    with open(path, "wb", buffering=0) as file:
        for block_size in (MIB, 4096, 1):
            try:
                while True:
                    file.write(os.urandom(block_size))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


@pytest.mark.parametrize("quota_mib", [100, 1])
def test_collective_write_of_other_blocks_preserves_the_mark_of_a_refused_write(
        start_cluster: Callable[..., Cluster], program: Path, quota_mib: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    directory = cluster.mount().path
    (directory / "checkpoint").write_bytes(b"old")
    (directory / "new").write_bytes(b"a" * MIB)
    os.truncate(directory / "new", 2 * MIB)  # An overwrite needs quota only if there is a hole.
    job = Job(cluster, program, directory)
    results = []
    for quota, offset, block_count in [(quota_mib, BLOCK_SIZE, BLOCK_COUNT),
                                       (100, 0, BLOCK_COUNT + 1)]:
        set_quota(cluster, quota * MIB)
        results += [job.run_command("set_view", offset, BLOCK_SIZE),
                    job.run_command("write_all", 0, block_count * BLOCK_SIZE)]
        if any(result != 0 for result in results):
            return  # The program has received the error.
    if job.wait_for_exit() == 0:
        stale_byte_count = rotate_checkpoint(directory)[:2 * BLOCK_COUNT * BLOCK_SIZE].count(b"a")
        assert stale_byte_count == 0


@pytest.mark.parametrize("is_full", [False, True])
def test_next_shared_write_preserves_the_mark_of_a_refused_one(
        start_cluster: Callable[..., Cluster], program: Path, is_full: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="64M")
    directory, filler_path = cluster.mount().path, cluster.mount().path / "filler"
    (directory / "checkpoint").write_bytes(b"old")
    job = Job(cluster, program, directory, LOCKED_FILE_LAUNCHER)
    job.run_command("write_shared", ord("1"), 4)
    job.run_command("sync")
    if is_full:
        write_until_enospc(filler_path)
    if job.run_command("write_shared", ord("2"), 4) != 0:
        return  # The program has received the error.
    filler_path.unlink(missing_ok=True)
    if job.run_command("write_shared", ord("3"), 4) == 0 and job.run_command("sync") == 0:
        job.wait_for_exit()
        assert rotate_checkpoint(directory) in (b"old", b"111122223333")

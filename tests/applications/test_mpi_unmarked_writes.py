"""The writes of an Open MPI rank that a lost lock or a quota refuses."""

import contextlib
import errno
import os
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from applications.mpi_jobs import MPIRUN
from applications.test_mpi_ignored_errors import COLLECTIVE_OPTIONS
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import pause_process, wait_until

LEASE_SECONDS = 2
JOB_TIMEOUT_SECONDS = 60
# Runs each input line "COMMAND OFFSET BYTE_COUNT" on the file "new". Prints -1 for an error.
PROGRAM = r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

static char data[8 << 20];

// Most of `line` stays uninitialized.
static long write_log_line(int descriptor, long offset, int line_capacity) {
  char line[line_capacity];
  strcpy(line, "step\n");
  return pwrite(descriptor, line, 5, offset);
}

static long read_log_line(int descriptor, long offset, int line_capacity) {
  char line[line_capacity];
  return pread(descriptor, line, 5, offset);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  memset(data, 'x', sizeof(data));
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, "new", MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
  int log = open("log", O_RDWR | O_CREAT, 0644);
  int lock = open("new", O_RDONLY);
  char name[16];
  long offset;
  for (int count; scanf("%15s %ld %d", name, &offset, &count) == 3; fflush(stdout)) {
    long result = 0;
    if (!strcmp(name, "sync")) result = -!!MPI_File_sync(file);
    if (!strcmp(name, "write")) {
      result = -!!MPI_File_write_at(file, offset, data, count, MPI_CHAR, MPI_STATUS_IGNORE);
    }
    if (!strcmp(name, "write_all")) {
      result = -!!MPI_File_write_at_all(file, offset, data, count, MPI_CHAR, MPI_STATUS_IGNORE);
    }
    if (!strcmp(name, "write_rows")) {  // ompio calls pwritev().
      MPI_Datatype rows;
      MPI_Type_vector(count / 65536, 65536, 65600, MPI_CHAR, &rows);
      MPI_Type_commit(&rows);
      result = -!!MPI_File_write_at(file, offset, data, 1, rows, MPI_STATUS_IGNORE);
    }
    if (!strcmp(name, "lock")) result = flock(lock, LOCK_EX);
    if (!strcmp(name, "unlock")) result = flock(lock, LOCK_UN);
    if (!strcmp(name, "read")) {
      result = -!!MPI_File_read_at(file, offset, data, count, MPI_CHAR, MPI_STATUS_IGNORE);
    }
    if (!strcmp(name, "write_log")) result = write_log_line(log, offset, count);
    if (!strcmp(name, "read_log")) result = read_log_line(log, offset, count);
    printf("%ld\n", result);
  }
  close(log);
  MPI_File_close(&file);
  return MPI_Finalize();
}
"""


class Job:
    """One rank that runs PROGRAM in `directory`, as a descendant of `launcher`."""

    def __init__(self, cluster: Cluster, program: Path, directory: Path,
                 launcher: Sequence[object] = (), library: str = "ompio") -> None:
        (directory / "new").touch()
        self.process = cluster.start_process(
            [*launcher, *MPIRUN, *COLLECTIVE_OPTIONS, "--mca", "io", library, "-n", 1, "--wdir",
             directory, program],
            "job", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        if self.run_command("sync") != 0:
            raise RuntimeError("the job has not started")

    def run_command(self, name: str, offset: int = 0, byte_count: int = 0) -> int | None:
        """Returns None if the job has ended."""
        print(name, offset, byte_count, file=self.process.stdin, flush=True)
        result = self.process.stdout.readline().strip()
        return int(result) if result.lstrip("-").isdigit() else None

    def wait_for_exit(self) -> int:
        self.process.communicate(timeout=JOB_TIMEOUT_SECONDS)
        return self.process.returncode


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("mpi") / "commands"
    subprocess.run(["mpicc", "-x", "c", "-", "-o", path], input=PROGRAM, text=True, check=True)
    return path


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1, lease=f"{LEASE_SECONDS}s")


def set_quota(cluster: Cluster, byte_count: int) -> None:
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", byte_count)


def get_attributes(cluster: Cluster) -> dict[str, object]:
    return cluster.run_json_command("stat", "/new")


def rotate_checkpoint(directory: Path) -> bytes:
    """Returns the content of `checkpoint` after an attempt to replace it with `new`."""
    with contextlib.suppress(OSError):
        os.rename(directory / "new", directory / "checkpoint")
    return (directory / "checkpoint").read_bytes()


def read_readable_bytes(path: Path, offset: int) -> bytes:
    """Returns up to 4 bytes at `offset`, or none after EIO."""
    with open(path, "rb", buffering=0) as file:
        try:
            return os.pread(file.fileno(), 4, offset)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return b""


@pytest.mark.parametrize("has_lock", [False, True])
def test_ompio_write_after_a_lost_lock_is_saved_or_blocks_the_rotation(
        cluster: Cluster, program: Path, has_lock: bool) -> None:
    mount = cluster.mount()
    (mount.path / "checkpoint").write_bytes(b"old")
    job = Job(cluster, program, mount.path, ["flock", mount.path / "lock"] if has_lock else [])
    job.run_command("write", 0, 4)
    job.run_command("sync")
    with pause_process(mount.process.pid):
        wait_until(lambda: get_attributes(cluster)["may_be_incomplete"], "the mount's lease ends")
    wait_until(lambda: not get_attributes(cluster)["may_be_incomplete"], "the mount reports")
    result = job.run_command("write", 4, 4)
    if (result, job.wait_for_exit()) == (0, 0):
        assert rotate_checkpoint(mount.path) in (b"old", b"x" * 8)


@pytest.mark.parametrize("library,command,byte_count,expected_outcome", [
    ("ompio", "write", 8, (0, 0)),
    ("ompio", "write_all", 5 * MIB, (0, 0)),
    ("ompio", "write_log", 512, (-1, 0)),
    ("romio321", "write", 8, (-1, 0))])
@pytest.mark.parametrize("is_renamed_first", [False, True])
def test_write_after_a_lost_lock_fails_and_preserves_the_file_of_the_next_holder(
        cluster: Cluster, program: Path, library: str, command: str, byte_count: int,
        expected_outcome: tuple[int | None, int], is_renamed_first: bool) -> None:
    mount, other_directory = cluster.mount(), cluster.mount().path
    (other_directory / "checkpoint").write_bytes(b"old")
    job = Job(cluster, program, mount.path, ["flock", mount.path / "lock"], library)
    job.run_command("write", 0, 4)
    job.run_command("sync")
    with pause_process(mount.process.pid):
        subprocess.run(["flock", "lock", "sh", "-c", "printf next > new"], cwd=other_directory,
                       check=True, timeout=JOB_TIMEOUT_SECONDS)
        if is_renamed_first:
            os.rename(other_directory / "new", other_directory / "checkpoint")
    assert (job.run_command(command, 0, byte_count), job.wait_for_exit()) == expected_outcome
    # Until the rename, the next holder's truncate may be that of a rank of the same job.
    is_marked = not is_renamed_first and command != "write_log"
    assert rotate_checkpoint(other_directory) == (b"old" if is_marked else b"next")
    assert not is_marked or read_readable_bytes(other_directory / "new", 0) == b"next"


def test_ompio_write_after_the_release_of_a_lost_lock_marks_the_file(
        cluster: Cluster, program: Path) -> None:
    mount = cluster.mount()
    job = Job(cluster, program, mount.path)
    for command in ("lock", "write", "sync"):
        assert job.run_command(command, 0, 4) == 0
    with pause_process(mount.process.pid):
        wait_until(lambda: get_attributes(cluster)["may_be_incomplete"], "the mount's lease ends")
    job.run_command("unlock")
    job.run_command("write", 4, 4)
    job.wait_for_exit()
    assert get_attributes(cluster)["is_incomplete"]


@pytest.mark.parametrize("command", ["write", "write_rows"])
@pytest.mark.parametrize("call_size", [MIB // 2, 3 * MIB // 2, 6 * MIB])
def test_no_byte_of_a_failed_ompio_write_reads_as_zero(
        cluster: Cluster, program: Path, call_size: int, command: str) -> None:
    set_quota(cluster, 2 * MIB)
    directory = cluster.mount().path
    job = Job(cluster, program, directory)
    for offset in range(0, 6 * MIB, call_size):
        job.run_command(command, offset, call_size)
    set_quota(cluster, 100 * MIB)
    job.run_command("write", 6 * MIB, MIB)
    job.wait_for_exit()
    zero_offsets = [offset for offset in range(0, 7 * MIB, MIB // 2)
                    if 0 in read_readable_bytes(directory / "new", offset)]
    assert not zero_offsets


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its environment shows no MPI rank")
def test_program_without_mpirun_reads_no_lost_bytes(cluster: Cluster, program: Path) -> None:
    set_quota(cluster, 2 * MIB)
    directory = cluster.mount().path
    job = Job(cluster, program, directory)
    job.run_command("write", 0, 4)
    job.run_command("write", 4, 4 * MIB)
    job.wait_for_exit()
    environment = {**cluster.environment, "OMPI_ALLOW_RUN_AS_ROOT": "1",
                   "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1", "OMPI_MCA_io": "ompio"}
    result = subprocess.run([program], input=f"read 0 {4 * MIB}\n", cwd=directory, text=True,
                            env=environment, stdout=subprocess.PIPE, timeout=JOB_TIMEOUT_SECONDS)
    assert (result.returncode, result.stdout) != (0, "0\n")

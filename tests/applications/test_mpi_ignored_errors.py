"""The later effects of the failed calls of an MPI rank, and how a program repairs a write."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.mpi_jobs import MPIRUN
from applications.system_calls import expect_error
from cluster.workloads import MIB
from support.cluster import Cluster
from support.mount import needs_root
from support.processes import pause_process

LEASE_SECONDS = 2
QUOTA_BYTES = 2 * MIB
WRITE_BYTES = 5 * MIB
JOB_TIMEOUT_SECONDS = 60
SIGNAL_DELAY_SECONDS = 1.5  # Above the time after which a caught signal ends a call.
# A collective write of more than two such buffers uses POSIX aio.
COLLECTIVE_OPTIONS = ["--mca", "fcoll", "vulcan", "--mca", "io_ompio_bytes_per_agg", MIB]
# The mount can then read the mappings of a caller, but not its stack.
UNTRACING_LAUNCHER = [sys.executable, "-c",
                      "import os, seccomp, sys; rules = seccomp.SyscallFilter(seccomp.ALLOW); "
                      f"rules.add_rule(seccomp.ERRNO({errno.EPERM}), 'process_vm_readv'); "
                      "rules.load(); os.execv(sys.argv[1], sys.argv[1:])"]
# Runs each input line "COMMAND BYTE_COUNT" at offset 0 of the file "new". Prints the transferred
# byte count, 0 for another success, or -1 for an error.
PROGRAM = r"""
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char data[8 << 20];

static void ignore_signal(int number) {}

static long run_command(MPI_File file, int descriptor, const char* name, int count) {
  if (!strcmp(name, "getpid")) return getpid();
  if (!strcmp(name, "pwrite")) return pwrite(descriptor, data, count, 0);
  if (!strcmp(name, "pread")) return pread(descriptor, data, count, 0);
  if (!strcmp(name, "sync")) return MPI_File_sync(file) ? -1 : 0;
  if (!strcmp(name, "truncate")) return MPI_File_set_size(file, count) ? -1 : 0;
  MPI_Status status;
  if (!strcmp(name, "write_all")) {
    return MPI_File_write_at_all(file, 0, data, count, MPI_CHAR, &status) ? -1 : 0;
  }
  if (!strcmp(name, "read") ? MPI_File_read_at(file, 0, data, count, MPI_CHAR, &status)
                            : MPI_File_write_at(file, 0, data, count, MPI_CHAR, &status)) return -1;
  MPI_Get_count(&status, MPI_CHAR, &count);
  return count;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  signal(SIGTERM, ignore_signal);
  memset(data, 'x', sizeof(data));
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, "new", MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
  int descriptor = open("new", O_RDWR);
  char name[16];
  for (int count; scanf("%15s %d", name, &count) == 2; fflush(stdout)) {
    printf("%ld\n", run_command(file, descriptor, name, count));
  }
  close(descriptor);
  MPI_File_close(&file);
  return MPI_Finalize();
}
"""


class Job:
    """One rank that runs PROGRAM on a mount of its own."""

    def __init__(self, cluster: Cluster, program: Path, library: str = "ompio",
                 **mount_options: object) -> None:
        self.path = cluster.mount(**mount_options).path / "new"
        self.path.write_text("old")
        self.process = cluster.start_process(
            [*MPIRUN, *COLLECTIVE_OPTIONS, "--mca", "io", library, "-n", 1, "--wdir",
             self.path.parent, program], "job",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.run_command("sync") == 0

    def run_command(self, name: str, byte_count: int = 0) -> int | None:
        self.send_command(name, byte_count)
        return self.read_result()

    def send_command(self, name: str, byte_count: int) -> None:
        print(name, byte_count, file=self.process.stdin, flush=True)

    def read_result(self) -> int | None:
        """Returns None if the job has ended."""
        result = self.process.stdout.readline().strip()
        return int(result) if result.lstrip("-").isdigit() else None

    def wait_for_exit(self) -> int:
        self.process.communicate(timeout=JOB_TIMEOUT_SECONDS)
        return self.process.returncode

    def rotate_checkpoint(self) -> None:
        os.rename(self.path, self.path.with_name("checkpoint"))


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("mpi") / "commands"
    subprocess.run(["mpicc", "-x", "c", "-", "-o", path], input=PROGRAM, text=True, check=True)
    return path


@pytest.fixture
def quota_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    set_quota(cluster, QUOTA_BYTES)
    return cluster


@pytest.fixture
def outage_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1, lease=f"{LEASE_SECONDS}s")


def set_quota(cluster: Cluster, byte_count: int) -> None:
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", byte_count)


def run_during_outage(cluster: Cluster, program: Path, command: str,
                      **mount_options: object) -> tuple[Job, int | None]:
    job = Job(cluster, program, **mount_options,
              config_path=cluster.write_client_config(operation_timeout="3s"))
    with pause_process(cluster.get_pid("mds0")):
        time.sleep(LEASE_SECONDS + 1)
        job.send_command(command, 3)
        time.sleep(5)
    return job, job.read_result()


def read_lost_data(cluster: Cluster, program: Path, command: str,
                   **mount_options: object) -> tuple[Job, int | None]:
    job = Job(cluster, program, **mount_options)
    cluster.kill_nodes(*cluster.list_nodes("ds"))
    for node in cluster.list_nodes("ds"):
        cluster.wipe_disk(node)
    cluster.start_nodes(cluster.list_nodes("ds"))
    return job, job.run_command(command, 3)


@pytest.mark.parametrize("launcher", [[], pytest.param(UNTRACING_LAUNCHER, marks=needs_root)],
                         ids=["traced", "untraced"])
def test_refused_write_blocks_the_rotation_without_a_sync_or_close(
        quota_cluster: Cluster, program: Path, launcher: list[str]) -> None:
    job = Job(quota_cluster, program, launcher=launcher)
    assert job.run_command("write", WRITE_BYTES) in range(WRITE_BYTES)
    result = quota_cluster.run_command("mv", "/new", "/checkpoint", check=False)
    assert result.returncode != 0 and "incomplete" in result.stderr
    assert job.run_command("sync") == -1
    assert job.wait_for_exit() == 0
    with expect_error(errno.EIO):
        job.rotate_checkpoint()


def test_refused_collective_write_blocks_the_rotation(
        quota_cluster: Cluster, program: Path) -> None:
    job = Job(quota_cluster, program)
    assert job.run_command("write_all", WRITE_BYTES) == 0
    job.wait_for_exit()
    with expect_error(errno.EIO):
        job.rotate_checkpoint()


@pytest.mark.parametrize("command,byte_count", [("write", WRITE_BYTES), ("truncate", 0)])
def test_truncate_but_no_repetition_repairs_a_refused_write(
        quota_cluster: Cluster, program: Path, command: str, byte_count: int) -> None:
    job = Job(quota_cluster, program)
    for _ in range(2):
        assert job.run_command("write", WRITE_BYTES) in range(WRITE_BYTES)
    set_quota(quota_cluster, 10 * WRITE_BYTES)
    assert job.run_command(command, byte_count) == byte_count
    assert job.run_command("sync") == (-1 if byte_count else 0)
    assert job.wait_for_exit() == 0
    assert job.path.read_bytes() == b"x" * byte_count
    with expect_error(errno.EIO) if byte_count else contextlib.nullcontext():
        job.rotate_checkpoint()


@pytest.mark.parametrize("library,command", [("romio321", "write"), ("ompio", "pwrite")])
def test_refused_write_of_a_rank_blocks_the_rotation_whichever_code_has_made_it(
        quota_cluster: Cluster, program: Path, library: str, command: str) -> None:
    job = Job(quota_cluster, program, library)
    assert job.run_command(command, WRITE_BYTES) in range(-1, WRITE_BYTES)
    assert job.run_command("sync") == (-1 if command == "write" else 0)  # Another descriptor.
    assert job.wait_for_exit() == 0
    with expect_error(errno.EIO):
        job.rotate_checkpoint()


@pytest.mark.parametrize("launcher", [[], pytest.param(UNTRACING_LAUNCHER, marks=needs_root)],
                         ids=["traced", "untraced"])
@pytest.mark.parametrize("command", ["write", "read", "pread"])
def test_call_during_an_outage_succeeds(
        outage_cluster: Cluster, program: Path, command: str, launcher: list[str]) -> None:
    job, byte_count = run_during_outage(outage_cluster, program, command, launcher=launcher)
    assert (byte_count, job.run_command("sync"), job.wait_for_exit()) == (3, 0, 0)
    assert job.path.read_text() == ("xxx" if command == "write" else "old")
    job.rotate_checkpoint()


@pytest.mark.parametrize("command", ["read", "pread"])
def test_failed_read_terminates_the_job(outage_cluster: Cluster, program: Path,
                                        command: str) -> None:
    job, result = read_lost_data(outage_cluster, program, command)
    assert (result, job.wait_for_exit()) == (None, 128 + signal.SIGBUS)


@pytest.mark.parametrize("command", ["read", "write"])
def test_caught_signal_does_not_end_a_call_of_ompio(
        outage_cluster: Cluster, program: Path, command: str) -> None:
    job = Job(outage_cluster, program)
    process_id = job.run_command("getpid")
    with pause_process(outage_cluster.get_pid("mds0")):
        time.sleep(LEASE_SECONDS + 1)
        job.send_command(command, 3)
        time.sleep(SIGNAL_DELAY_SECONDS)
        os.kill(process_id, signal.SIGTERM)
        time.sleep(SIGNAL_DELAY_SECONDS)
    assert job.read_result() == 3
    assert job.wait_for_exit() == 0
    assert job.path.read_text() == ("xxx" if command == "write" else "old")


@needs_root
def test_failed_read_of_an_untraced_rank_terminates_the_job(
        outage_cluster: Cluster, program: Path) -> None:
    job, _ = read_lost_data(outage_cluster, program, "read", launcher=UNTRACING_LAUNCHER)
    assert job.wait_for_exit() != 0

"""Failed calls of ompio after which a job or a later reader gets wrong bytes and no error."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from applications.test_mpi_skipped_writes import INTERPOSER
from applications.test_mpi_unmarked_writes import (
    PROGRAM, Job, read_readable_bytes, rotate_checkpoint, set_quota)
from cluster.workloads import MIB
from support.cluster import Cluster

ADDITIONAL_COMMANDS = r"""
    if (!strcmp(name, "count_bytes")) {
      for (int index = 0; index < count; ++index) result += data[index] == offset;
    }
    if (!strcmp(name, "close")) {  // With a `count`, a mapping keeps one handle open.
      if (count) result = -(mmap(NULL, count, PROT_READ, MAP_PRIVATE, lock, 0) == MAP_FAILED);
      close(lock);
      MPI_File_close(&file);
    }
"""
# The job then has no writable descriptor, as during a restart from a checkpoint.
READ_ONLY_PROGRAM = (PROGRAM.replace("MPI_MODE_RDWR", "MPI_MODE_RDONLY")
                     .replace("O_RDWR | O_CREAT", "O_RDONLY")
                     .replace("#include <unistd.h>", "#include <sys/mman.h>\n#include <unistd.h>")
                     .replace("-!!MPI_File_sync(file)", "0")
                     .replace("long result = 0;", "long result = 0;" + ADDITIONAL_COMMANDS))
# Open MPI does not free all of its memory.
LAUNCHER = ["env", "ASAN_OPTIONS=detect_leaks=0"]
# Until the mount has released the writable test file of MPI_File_open().
RELEASE_DELAY_SECONDS = 1


def compile_program(output_directory: Path, source: str, options: Sequence[str] = ()) -> Path:
    path = output_directory / "commands"
    subprocess.run(["mpicc", *options, "-x", "c", "-", "-o", path], input=source, text=True,
                   check=True)
    return path


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


@pytest.mark.parametrize("library,signal_name", [
    ("ompio", None), ("romio321", "SIGKILL"), ("ompio", "SIGKILL"), ("ompio", "SIGTERM")])
def test_mpi_read_after_the_exit_of_the_mount_is_correct_or_fails(
        cluster: Cluster, tmp_path: Path, library: str, signal_name: str | None) -> None:
    cluster.start_client().write_file("/new", b"a" * MIB)
    mount = cluster.mount()
    job = Job(cluster, compile_program(tmp_path, READ_ONLY_PROGRAM), mount.path, library=library)
    if signal_name:
        mount.process.send_signal(signal.Signals[signal_name])
        mount.process.wait(60)
    with contextlib.suppress(BrokenPipeError):  # The job has been terminated.
        if job.run_command("read", 0, MIB) == 0:
            assert job.run_command("count_bytes", ord("a"), MIB) == MIB


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_exit_of_the_mount_terminates_only_ranks_that_can_read(
        cluster: Cluster, tmp_path: Path, signal_name: str) -> None:
    cluster.start_client().write_file("/new", b"a" * MIB)
    mount, other_mount = cluster.mount(), cluster.mount()
    program = compile_program(tmp_path, READ_ONLY_PROGRAM)
    jobs = {"reading": Job(cluster, program, mount.path),
            "romio": Job(cluster, program, mount.path, library="romio321"),
            "other_mount": Job(cluster, program, other_mount.path),
            "closed": Job(cluster, program, mount.path),
            "mapping": Job(cluster, program, mount.path)}
    assert jobs["closed"].run_command("close") == 0
    assert jobs["mapping"].run_command("close", 0, MIB) == 0
    time.sleep(RELEASE_DELAY_SECONDS)
    mount.process.send_signal(signal.Signals[signal_name])
    mount.process.wait(60)
    for name in ("reading", "romio"):
        assert jobs.pop(name).process.wait(60) == 128 + signal.SIGKILL
    for name, job in jobs.items():
        assert job.run_command("count_bytes", ord("x"), 4) == 4, name
        job.wait_for_exit()


@pytest.mark.parametrize("source,options", [
    pytest.param(PROGRAM, [], id="plain"),
    pytest.param(PROGRAM, ["-fsanitize=address"], id="sanitizer"),
    pytest.param(INTERPOSER + PROGRAM, [], id="linked_interposer")])
def test_refused_write_of_an_instrumented_program_blocks_the_rotation(
        cluster: Cluster, tmp_path: Path, source: str, options: list[str]) -> None:
    directory = cluster.mount().path
    (directory / "checkpoint").write_bytes(b"old")
    set_quota(cluster, 2 * MIB)
    job = Job(cluster, compile_program(tmp_path, source, options), directory, LAUNCHER)
    for index in range(3):
        job.run_command("write", index * MIB, MIB)
    job.run_command("sync")
    job.wait_for_exit()
    assert len(rotate_checkpoint(directory)) in (len(b"old"), 3 * MIB)


@pytest.mark.parametrize("quota_mib", [100, 1])
def test_refused_ompio_overwrite_does_not_read_as_the_older_bytes(
        cluster: Cluster, tmp_path: Path, quota_mib: int) -> None:
    directory = cluster.mount().path
    (directory / "new").write_bytes(b"a" * MIB)
    set_quota(cluster, quota_mib * MIB)
    job = Job(cluster, compile_program(tmp_path, PROGRAM), directory)
    result = job.run_command("write", MIB // 2, 2 * MIB)
    if (result, job.wait_for_exit()) == (0, 0):
        assert read_readable_bytes(directory / "new", MIB - 4) in (b"xxxx", b"")


@pytest.mark.parametrize("command", ["write", "write_rows", "write_all"])
def test_refused_ompio_overwrite_hides_only_its_range_until_the_loss_is_accepted(
        cluster: Cluster, tmp_path: Path, command: str) -> None:
    directory, other_path = cluster.mount().path, cluster.mount().path / "new"
    (directory / "new").write_bytes(b"a" * MIB)
    set_quota(cluster, MIB)
    job = Job(cluster, compile_program(tmp_path, PROGRAM), directory)
    job.run_command(command, MIB - 4096, 5 * MIB)
    job.wait_for_exit()
    assert [read_readable_bytes(other_path, MIB - distance) for distance in (4100, 4096)] == [
        b"aaaa", b""]
    cluster.run_command("accept-loss", "/new")
    assert other_path.read_bytes() == b"a" * MIB

"""Failed calls of ompio after which a job or a later reader gets wrong bytes and no error."""

import contextlib
import signal
import subprocess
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
"""
# The job then has no writable descriptor, as during a restart from a checkpoint.
READ_ONLY_PROGRAM = (PROGRAM.replace("MPI_MODE_RDWR", "MPI_MODE_RDONLY")
                     .replace("O_RDWR | O_CREAT", "O_RDONLY")
                     .replace("-!!MPI_File_sync(file)", "0")
                     .replace("long result = 0;", "long result = 0;" + ADDITIONAL_COMMANDS))
# Open MPI does not free all of its memory.
LAUNCHER = ["env", "ASAN_OPTIONS=detect_leaks=0"]
# Not strict: the release of ompio's writable test file races with the signal.
UNWATCHED_READER = pytest.mark.xfail(
    strict=False, raises=AssertionError,
    reason="the watchdog kills only ranks with a writable descriptor")


def make_expected_failure(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def compile_program(output_directory: Path, source: str, options: Sequence[str] = ()) -> Path:
    path = output_directory / "commands"
    subprocess.run(["mpicc", *options, "-x", "c", "-", "-o", path], input=source, text=True,
                   check=True)
    return path


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


@pytest.mark.parametrize("library,signal_name", [
    ("ompio", None), ("romio321", "SIGKILL"),
    pytest.param("ompio", "SIGKILL", marks=UNWATCHED_READER),
    pytest.param("ompio", "SIGTERM", marks=UNWATCHED_READER)])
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


@pytest.mark.parametrize("source,options", [
    pytest.param(PROGRAM, [], id="plain"),
    pytest.param(PROGRAM, ["-fsanitize=address"], id="sanitizer", marks=make_expected_failure(
        "the interceptor's frame exceeds the 256 bytes of the stack that the mount inspects")),
    pytest.param(INTERPOSER + PROGRAM, [], id="linked_interposer", marks=make_expected_failure(
        "a caller of the C library in the executable excludes ompio"))])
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


@pytest.mark.parametrize("quota_mib", [100, pytest.param(1, marks=make_expected_failure(
    "the report of a refused write has no lost_writes, so only holes give EIO"))])
def test_refused_ompio_overwrite_does_not_read_as_the_older_bytes(
        cluster: Cluster, tmp_path: Path, quota_mib: int) -> None:
    directory = cluster.mount().path
    (directory / "new").write_bytes(b"a" * MIB)
    set_quota(cluster, quota_mib * MIB)
    job = Job(cluster, compile_program(tmp_path, PROGRAM), directory)
    result = job.run_command("write", MIB // 2, 2 * MIB)
    if (result, job.wait_for_exit()) == (0, 0):
        assert read_readable_bytes(directory / "new", MIB - 4) in (b"xxxx", b"")

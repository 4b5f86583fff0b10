"""Reads of ompio after `umount -f` has aborted the connection."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mount_shutdown import LIBC, MNT_FORCE
from applications.test_mpi_unmarked_writes import JOB_TIMEOUT_SECONDS, Job
from applications.test_mpi_unrecognized_errors import READ_ONLY_PROGRAM, compile_program
from cluster.workloads import MIB
from support.cluster import Cluster
from support.mount import needs_root
from support.processes import pause_process


@needs_root
@pytest.mark.parametrize("library", ["romio321", "ompio"])
def test_mpi_read_after_a_forced_unmount_is_correct_or_fails(
        start_cluster: Callable[..., Cluster], tmp_path: Path, library: str) -> None:
    """The daemon is stopped, a usual reason for `umount -f`.

    ompio ignores the kernel's error, and no process can act between the abort and that error. So
    its rank must be terminated instead.
    """
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.start_client().write_file("/new", b"a" * MIB)
    mount = cluster.mount()
    job = Job(cluster, compile_program(tmp_path, READ_ONLY_PROGRAM), mount.path, library=library)
    with pause_process(mount.process.pid), contextlib.suppress(BrokenPipeError):
        LIBC.umount2(bytes(mount.path), MNT_FORCE)  # It aborts the connection and gives EBUSY.
        if library == "ompio":
            assert job.process.wait(JOB_TIMEOUT_SECONDS) != 0
        elif job.run_command("read", 0, MIB) == 0:
            assert job.run_command("count_bytes", ord("a"), MIB) == MIB

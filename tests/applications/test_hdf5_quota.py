"""A collective HDF5 write through ompio that exceeds a quota."""

import contextlib
import subprocess
from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.mpi_jobs import make_mpi_command
from applications.test_mpi_unmarked_writes import set_quota
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import kill_processes, list_child_processes

SHAPE = (1, 256, 256, 256)  # 128 MiB, for which ompio needs several cycles.


def terminate_job(job: subprocess.Popen) -> None:
    """The ranks have process groups of their own. After SIGTERM, mpirun also removes its files."""
    if job.poll() is not None:
        return
    rank_pids = list_child_processes(job.pid)
    job.terminate()
    try:
        job.wait(30)
    except subprocess.TimeoutExpired:
        kill_processes([job.pid, *rank_pids])


@pytest.mark.parametrize("quota_mib,timeout_seconds,is_success_expected", [
    (1024, 300, True), (48, 15, False)])
def test_collective_hdf5_write_succeeds_only_within_the_quota(
        start_cluster: Callable[..., Cluster], quota_mib: int, timeout_seconds: int,
        is_success_expected: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    set_quota(cluster, quota_mib * MIB)
    job = cluster.start_process(
        make_mpi_command(Machines(cluster, 2), "write", 4, SHAPE, "hdf5", "collective"), "mpirun")
    try:
        # After an error, one rank leaves MPI_File_write_at_all, in which the others wait for it.
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(timeout_seconds)
        assert (job.returncode == 0) == is_success_expected
    finally:
        terminate_job(job)

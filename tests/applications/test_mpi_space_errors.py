"""Open MPI's own MPI-IO ignores EDQUOT and ENOSPC, and must not rotate a partial checkpoint."""

from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.mpi_jobs import CHECKPOINT_NAME, make_mpi_command
from cluster.workloads import MIB
from support.cluster import Cluster
from support.loop_disk import has_loop_devices, limit_disk_sizes

SMALL_SHAPE = (1, 8, 16, 32)
LARGE_SHAPE = (1, 128, 256, 256)  # 64 MiB.
LIMIT_BYTES = 48 * MIB


@pytest.mark.parametrize("library", ["romio321", "ompio"])
@pytest.mark.parametrize("limit", ["quota", pytest.param("disk", marks=pytest.mark.skipif(
    not has_loop_devices(), reason="needs root and loop devices"))])
def test_mpi_job_without_space_keeps_the_previous_checkpoint(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest, limit: str,
        library: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    if limit == "quota":
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", LIMIT_BYTES)
    else:
        limit_disk_sizes(cluster, LIMIT_BYTES, request.addfinalizer, "tmpfs")
    machines = Machines(cluster, 2)

    def run_job(action: str, shape: tuple[int, ...]) -> int:
        command = make_mpi_command(machines, action, 4, shape, "pnetcdf", "independent", library)
        return machines.run_command(*command, check=False).returncode

    if run_job("write", SMALL_SHAPE) != 0:
        raise RuntimeError(f"the job with shape {SMALL_SHAPE} has failed")
    path = machines.paths[0] / CHECKPOINT_NAME
    previous_content = path.read_bytes()
    if run_job("write", LARGE_SHAPE) == 0:
        assert run_job("restart", LARGE_SHAPE) == 0, "the job has saved a corrupt checkpoint"
    else:
        assert path.read_bytes() == previous_content

"""MPI's consistency rules hold between ranks on different mounts."""

import pytest

from applications.mpi_jobs import MPIRUN
from support.build import BINARY


@pytest.mark.parametrize("library", ["ompio", "romio321"])
def test_read_only_rank_sees_writes_after_sync_barrier_sync(machines, library):
    program = BINARY.parent / "mpi_sync_barrier_sync"
    machines.run_command(*MPIRUN, "--mca", "io", library,
                         "-n", 1, "--wdir", machines.paths[0], program, ":",
                         "-n", 1, "--wdir", machines.paths[1], program)

"""The MPI-IO calls that the checkpoint example does not make, with ranks on different mounts."""

import pytest

from applications.machines import Machines
from applications.mpi_jobs import MPIRUN
from support.build import BINARY


@pytest.mark.parametrize("library", ["ompio", "romio321"])
def test_shared_pointers_preallocation_and_atomic_mode(machines: Machines, library: str) -> None:
    """ompio would otherwise keep the shared file pointer in this machine's memory."""
    program = BINARY.parent / "mpi_file_calls"
    ranks = [word for path in machines.paths
             for word in ("-n", 2, "--wdir", path, program, library, ":")]
    machines.run_command(*MPIRUN, "--mca", "io", library, "--mca", "sharedfp", "lockedfile",
                         *ranks[:-1])

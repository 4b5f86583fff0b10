"""Command lines that run examples/mpi_checkpoint with its ranks spread over the mounts."""

from support.build import BINARY

PROGRAM = BINARY.parent / "mpi_checkpoint"
CHECKPOINT_NAME = "checkpoint"
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
          "--mca", "pml", "ob1", "--mca", "btl", "self,vader", "--mca", "osc", "sm",
          "--mca", "oob_tcp_if_include", "lo", "--mca", "mpi_yield_when_idle", "1"]


def make_mpi_command(machines, action, rank_count, shape, file_format="mpiio",
                     access="collective", library="ompio"):
    """`shape` is (step count, z, y, x)."""
    assert PROGRAM.exists(), f"{PROGRAM} needs Open MPI, PnetCDF and parallel HDF5 at build time"
    step_count, *grid_size = shape
    command = [*MPIRUN, "--mca", "io", library]
    for rank in range(rank_count):
        command += ["-n", 1, "--wdir", machines.paths[rank % len(machines.paths)], PROGRAM, action,
                    file_format, access, *grid_size, step_count, CHECKPOINT_NAME, ":"]
    return command[:-1]


def write_checkpoint(machines, shape, **options):
    machines.run_command(*make_mpi_command(machines, "write", 8, shape, **options))


def verify_checkpoint(machines, shape, **options):
    result = machines.run_command(*make_mpi_command(machines, "restart", 5, shape, **options))
    assert f"verified {shape[0]} steps" in result.stdout

"""Runs mpi_calls.c with six ranks on three mounts, with both MPI-IO libraries."""

import subprocess
from pathlib import Path

from harness import run_cluster

from applications.machines import Machines
from applications.mpi_jobs import MPIRUN

with run_cluster() as cluster:
    machines = Machines(cluster, 3)
    program = cluster.directory / "mpi_calls"
    subprocess.run(["mpicc", Path(__file__).with_suffix(".c"), "-o", program], check=True)
    for options in ("--mca io romio321", "--mca io ompio --mca sharedfp lockedfile"):
        ranks = [word for path in machines.paths
                 for word in ("-n", 2, "--wdir", path, program, ":")]
        result = machines.run_command("timeout", 60, *MPIRUN, *options.split(), *ranks[:-1],
                                      check=False)
        print(options, "exit status", result.returncode, result.stderr[:600])

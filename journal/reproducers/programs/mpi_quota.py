"""Writes an MPI checkpoint under a quota of 75% of its size, in each format and access mode."""

import itertools
import subprocess

from harness import run_cluster

from applications.machines import Machines
from applications.mpi_jobs import make_mpi_command

SHAPE = (1, 32, 64, 128)

with run_cluster(data_servers=2, metadata_servers=1) as cluster:
    machines = Machines(cluster, 2)
    machines.run_command(*make_mpi_command(machines, "write", 4, SHAPE))
    size = (machines.paths[0] / "checkpoint").stat().st_size
    cluster.run_command("quota", "set", "--user", "0", "--bytes", size * 3 // 4)
    for options in itertools.product(["mpiio", "pnetcdf", "hdf5"], ["collective", "independent"],
                                     ["ompio", "romio321"]):
        for path in machines.paths[0].iterdir():
            path.unlink()
        results = [subprocess.run(
            ["timeout", "15", *map(str, make_mpi_command(machines, action, 4, SHAPE, *options))],
            capture_output=True, text=True) for action in ("write", "restart")]
        print(options, "exit status of write and restart:", [r.returncode for r in results],
              [path.name for path in machines.paths[0].iterdir()],
              repr(results[0].stderr[:150]), flush=True)

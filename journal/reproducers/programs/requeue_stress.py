"""Requeues an MPI job whose mount has failed. Usage: SEED SECONDS

A job is killed at a random time, directly after a fault of one of its mounts. Another job, with
another grid, starts at once on the other mounts. It must succeed, and its checkpoint must stay
valid after the failed mount has returned.
"""

import contextlib
import os
import random
import signal
import sys
import time
import types

from harness import Cluster, run_cluster

from applications.machines import Machines
from applications.mpi_jobs import make_mpi_command
from support.processes import list_child_processes, wait_until

LEASE_SECONDS = 4


def run_round(cluster: Cluster, machines: Machines, generator: random.Random) -> bool:
    options = (generator.choice(["mpiio", "mpiio", "pnetcdf", "hdf5"]),
               generator.choice(["collective", "independent"]),
               generator.choice(["ompio", "romio321"]))
    mount = cluster.mount()
    paths = generator.sample([mount.path, machines.paths[0]], 2)
    temporary_path = machines.paths[1] / "checkpoint.tmp"
    temporary_path.unlink(missing_ok=True)
    job = cluster.start_process(make_mpi_command(types.SimpleNamespace(paths=paths), "write", 4,
                                                 (1000, 8, 32, 64), *options), "job")
    wait_until(temporary_path.exists, "the job creates its file")
    time.sleep(generator.choice([0, 0.02, 0.1, 0.5]) * generator.random())
    fault = generator.choice([signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL])
    mount.process.send_signal(fault)
    time.sleep(generator.choice([0, 0.2]))
    for process_id in [*list_child_processes(job.pid), job.pid]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)
    shape = (generator.choice([2, 40]), 8, 16, 32)
    start_time = time.monotonic()
    job = cluster.start_process(make_mpi_command(machines, "write", 3, shape, *options),
                                "requeued")
    delay = generator.uniform(0.5, LEASE_SECONDS + 3)
    time.sleep(delay)
    mount.process.send_signal(signal.SIGCONT)
    status = job.wait(100)
    duration = time.monotonic() - start_time
    mount.unmount()
    restart = machines.run_command(*make_mpi_command(machines, "restart", 2, shape, *options),
                                   check=False)
    has_passed = status == restart.returncode == 0
    print("ok" if has_passed else "FAILED", options, fault.name, f"{delay=:.1f} {duration=:.1f}",
          flush=True)
    if not has_passed:
        print(status, cluster.get_client_log_path("requeued").read_text()[:900],
              restart.stderr[:300], cluster.get_client_log_path("mount0").read_text()[-700:],
              cluster.get_client_log_path("mount1").read_text()[-700:], sep="\n", flush=True)
    cluster.get_client_log_path("requeued").unlink()
    return has_passed


def run_stress(seed: int, duration: float) -> bool:
    generator = random.Random(seed)
    results = []
    with run_cluster(data_servers=2, metadata_servers=1, lease=f"{LEASE_SECONDS}s") as cluster:
        machines = Machines(cluster, 2)
        # Killed jobs leave their shared memory and session files behind.
        cluster.environment.update(TMPDIR=str(cluster.directory),
                                   OMPI_MCA_btl_vader_backing_directory=str(cluster.directory))
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            results.append(run_round(cluster, machines, generator))
    return all(results)


if __name__ == "__main__":
    sys.exit(not run_stress(int(sys.argv[1]), float(sys.argv[2])))

"""mpi_load.py SECONDS servers|all: MPI jobs replace a checkpoint on three mounts under faults.

A job that exits with 0 must have saved its checkpoint. After any other, the old or the new one must
be intact. With `servers`, no job may fail.
"""
import os
import random
import signal
import subprocess
import sys
import time

from fault_schedule import inject_client_fault, inject_server_fault
from library_support import restart_daemon, start_cluster
from applications.machines import Machines
from applications.mpi_jobs import make_mpi_command


def is_checkpoint_intact(machines, shape, options):
    return machines.run_command(*make_mpi_command(
        machines, "restart", 3, shape, **{**options, "access": "collective"}),
        check=False).returncode == 0


def inject_mount_fault(machines):
    index = random.randrange(3)
    cluster, daemon = machines.cluster, machines.mounts[index].process
    if random.random() < 0.6:
        return inject_client_fault(cluster, f"mount{index}", daemon.pid, 9)
    signal_number = random.choice([signal.SIGKILL, signal.SIGTERM])
    daemon.send_signal(signal_number)
    daemon.wait(60)
    restart_daemon(cluster, machines.mounts[index], f"mount{index}")
    return f"{signal_number.name} mount{index}"


def run_load(seconds, mode):
    violation_count, saved = 0, None
    with start_cluster(is_partitionable=True, **({"lease": "4s"} if mode == "all" else {})) \
            as cluster:
        if mode == "all":
            cluster.config_path = cluster.write_client_config(operation_timeout="5s")
        machines = Machines(cluster, 3)
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            shape = (random.randint(8, 14), random.randint(9, 30), 37, random.randint(100, 300))
            options = {"file_format": random.choice(["mpiio", "pnetcdf", "hdf5"]),
                       "access": random.choice(["collective", "independent"]),
                       "library": random.choice(["ompio", "romio321"])}
            job = cluster.start_process(make_mpi_command(machines, "write", 4, shape, **options),
                                        "mpirun", stdout=subprocess.PIPE)
            for _ in range(random.randint(1, shape[0])):
                job.stdout.readline()
            fault = saved and (inject_mount_fault(machines) if mode == "all"
                               else inject_server_fault(cluster, 6))
            try:
                status = job.wait(60)
            except subprocess.TimeoutExpired:
                os.killpg(job.pid, signal.SIGTERM)
                job.wait()
                status = "timeout"
            cluster.wait_until_healthy()
            if mode == "all":
                time.sleep(2)
            if is_checkpoint_intact(machines, shape, options):
                saved, outcome = (shape, options), "new"
            else:
                outcome = "old" if is_checkpoint_intact(machines, *saved) else "damaged"
            is_violation = outcome == "damaged" or (
                outcome == "old" if status == 0 else mode != "all")
            violation_count += is_violation
            print(time.strftime("%T"), *options.values(), fault, f"{status=}", outcome,
                  "VIOLATION" * is_violation, flush=True)
    return violation_count > 0


sys.exit(run_load(float(sys.argv[1]), sys.argv[2]))

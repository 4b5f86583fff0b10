"""Runs programs on three mounts while one server at a time fails. Usage: SEED SECONDS [no-faults]

No call may fail, and each program verifies its data.
"""

import fcntl
import itertools
import mmap
import multiprocessing
import os
import random
import sqlite3
import subprocess
import sys
import time
import traceback
from collections.abc import Callable

from harness import Cluster, run_cluster

from applications.machines import Machines
from applications.mpi_jobs import verify_checkpoint, write_checkpoint
from support.processes import pause_process

CHECKPOINT_SIZE = 3 << 20
Workload = Callable[[Machines, int, int], None]


def append_log(machines: Machines, worker: int, step: int) -> None:
    """Alternates between mounts, so this worker's records must be in order."""
    path = machines.paths[(worker + step) % 3] / "log"
    with open(path, "a+b" if step % 2 else "ab", buffering=0) as file:
        file.write(b"%d %d\n" % (worker, step))
    if step % 20 == 19:
        records = [line.split() for line in (machines.paths[worker] / "log").read_bytes()
                   .splitlines()]
        assert [int(number) for name, number in records
                if int(name) == worker] == list(range(step + 1)), "the log lacks records"


def append_to_new_file(machines: Machines, worker: int, step: int) -> None:
    path = f"new-log-{worker}"
    descriptors = [os.open(root / path, os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_TRUNC)
                   for root in machines.paths]
    order = random.choices(range(3), k=4)
    for index in order:
        os.write(descriptors[index], bytes([index + 1]) * 100)
    for descriptor in descriptors:
        os.close(descriptor)
    assert (machines.paths[step % 3] / path).read_bytes() == b"".join(
        bytes([index + 1]) * 100 for index in order), f"wrong content for {order}"


def update_database(machines: Machines, worker: int, step: int) -> None:
    connection = sqlite3.connect(machines.paths[(worker + step) % 3] / "jobs.db", timeout=200)
    with connection:
        connection.execute("begin immediate")
        connection.execute("create table if not exists jobs (worker, payload)")
        count, = connection.execute("select count(*) from jobs where worker=?", [worker]).fetchone()
        assert count == step, f"{count} rows at step {step}"
        connection.execute("insert into jobs values (?, randomblob(3000))", [worker])
    connection.close()
    time.sleep(0.1)


def increment_mapped_counter(machines: Machines, worker: int, step: int) -> None:
    with open(machines.paths[(worker + step) % 3] / "counters", "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        with mmap.mmap(file.fileno(), 0) as mapping:
            field = slice(8 * worker, 8 * worker + 8)
            assert int.from_bytes(mapping[field], "little") == step, "lost increment"
            mapping[field] = (step + 1).to_bytes(8, "little")


def append_netcdf_record(machines: Machines, worker: int, step: int) -> None:
    import netCDF4
    file_format = ["NETCDF4", "NETCDF3_64BIT_OFFSET"][worker]
    index = step % 30
    with netCDF4.Dataset(machines.paths[step % 3] / f"history-{worker}.nc", "a" if index else "w",
                         format=file_format) as dataset:
        if index == 0:
            dataset.createDimension("time")
            dataset.createDimension("x", 5001)
            dataset.createVariable("t", "f8", ("time", "x"))
        dataset["t"][index] = step
    with netCDF4.Dataset(machines.paths[(step + 1) % 3] / f"history-{worker}.nc") as dataset:
        values = dataset["t"][:].filled(-1)
    assert list(values.min(1)) == list(values.max(1)) == list(range(step - index, step + 1))


def rotate_under_quota(machines: Machines, worker: int, step: int) -> None:
    """The quota has room for exactly two checkpoints."""
    data = random.randbytes(CHECKPOINT_SIZE)
    directories = [machines.paths[(step + index) % 3] / f"quota-{worker}" for index in range(3)]
    descriptors = [os.open(directory / "new", os.O_WRONLY | os.O_CREAT)
                   for directory in directories]
    if step % 2:
        os.ftruncate(descriptors[0], CHECKPOINT_SIZE)
    offsets = list(range(0, CHECKPOINT_SIZE, 1 << 17))
    random.shuffle(offsets)
    for offset in offsets:
        assert os.pwrite(random.choice(descriptors), data[offset:offset + (1 << 17)],
                         offset) == 1 << 17
    for descriptor in descriptors:
        os.close(descriptor)
    os.rename(directories[1] / "new", directories[1] / "state")
    assert (directories[2] / "state").read_bytes() == data, "wrong checkpoint"


def copy_tree(machines: Machines, worker: int, step: int) -> None:
    source, target, third = (machines.paths[(step + index) % 3] for index in range(3))
    (source / "tree").mkdir(exist_ok=True)
    for index in range(4):
        with open(source / "tree" / str(index), "wb") as file:
            for _ in range(4):
                file.seek(random.randrange(3 << 20))
                file.write(random.randbytes(random.randrange(200000)))
    command = ["cp -a {0}/tree/. {1}/copy", "rsync -aIS {0}/tree/ {1}/copy",
               "rsync -aI --inplace --no-whole-file {0}/tree/ {1}/copy",
               "tar -C {0}/tree -cS . | tar -C {1}/copy -x"][step % 4]
    subprocess.run(["bash", "-o", "pipefail", "-ec",
                    f"mkdir -p {{1}}/copy; {command}; diff -r {{2}}/tree {{2}}/copy"
                    .format(target, source, third)], check=True)


def run_mpi_job(machines: Machines, worker: int, step: int) -> None:
    options = {"file_format": random.choice(["mpiio", "pnetcdf", "hdf5"]),
               "library": random.choice(["ompio", "romio321"]),
               "access": random.choice(["collective", "independent"])}
    write_checkpoint(machines, (2, 8, 16, 32), **options)
    verify_checkpoint(machines, (2, 8, 16, 32), **options)


def run_worker(workload: Workload, machines: Machines, worker: int, deadline: float) -> None:
    random.seed()
    for step in itertools.count():
        if time.monotonic() > deadline:
            print(f"{workload.__name__}[{worker}]: {step} steps", flush=True)
            return
        try:
            workload(machines, worker, step)
        except Exception:
            print(f"FAILED {time.strftime('%X')} {workload.__name__}[{worker}] at step {step}",
                  traceback.format_exc()[-1200:], flush=True)
            sys.exit(1)
        time.sleep(0.02)


def inject_fault(cluster: Cluster, generator: random.Random) -> None:
    node = generator.choice([cluster.get_active_metadata_server(),
                             generator.choice(cluster.list_nodes("ds"))])
    fault = generator.choice(["kill", "kill", "pause", "stop", "drain", "kill with a mount"])
    print(time.strftime("%X"), fault, node, flush=True)
    if fault == "drain":
        node = generator.choice(cluster.list_nodes("ds"))
        cluster.run_command("drain", node)
        time.sleep(5)
        cluster.run_command("undrain", node)
    elif fault != "pause":
        if fault == "kill with a mount":
            mount = cluster.mount()
            (mount.path / "log").read_bytes()
            mount.process.kill()
        (cluster.stop_node if fault == "stop" else cluster.kill_nodes)(node)
        time.sleep(generator.uniform(0, 5))
        cluster.start_node(node)
    else:
        with pause_process(cluster.get_pid(node)):
            time.sleep(generator.uniform(1, 7))
    cluster.wait_until_healthy()


def run_stress(seed: int, duration: float, has_faults: bool) -> bool:
    worker_counts = {append_log: 3, append_to_new_file: 2, update_database: 2, copy_tree: 1,
                     increment_mapped_counter: 2, append_netcdf_record: 2, rotate_under_quota: 2,
                     run_mpi_job: 1}
    with run_cluster(data_servers=4) as cluster:
        machines = Machines(cluster, 3)
        (machines.paths[0] / "counters").write_bytes(bytes(64))
        for worker in range(2):
            (machines.paths[0] / f"quota-{worker}").mkdir()
            cluster.run_command("quota", "set", "--directory", f"/quota-{worker}", "--bytes",
                                2 * CHECKPOINT_SIZE)
        deadline = time.monotonic() + duration
        processes = [multiprocessing.Process(target=run_worker,
                                             args=(workload, machines, worker, deadline))
                     for workload, count in worker_counts.items() for worker in range(count)]
        for process in processes:
            process.start()
        generator = random.Random(seed)
        while has_faults and time.monotonic() < deadline - 10:
            time.sleep(generator.uniform(2, 5))
            inject_fault(cluster, generator)
        for process in processes:
            process.join()
        has_passed = not any(process.exitcode for process in processes)
        if not has_passed:
            for index in range(3):
                lines = cluster.get_client_log_path(f"mount{index}").read_text().splitlines()
                print(*[line for line in lines if " failed: " in line or "quota" in line][-8:],
                      sep="\n")
        return has_passed


if __name__ == "__main__":
    sys.exit(not run_stress(int(sys.argv[1]), float(sys.argv[2]), len(sys.argv) < 4))

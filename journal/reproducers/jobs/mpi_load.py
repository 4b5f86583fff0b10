"""Rotates MPI checkpoints and updates SQLite during server faults, drains and scrubs.

Usage: LEASEFS_BUILD=BUILD mpi_load.py SEED SECONDS. Exits with 1 after an application error.
"""

import collections
import concurrent.futures
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

os.environ["LEASEFS_BINARY"] = f"{os.environ['LEASEFS_BUILD']}/bin/leasefs"
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests"))

from applications.mpi_jobs import CHECKPOINT_NAME, make_mpi_command  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.network import enter_private_network  # noqa: E402
from support.processes import pause_process  # noqa: E402

COUNTS: collections.Counter[str] = collections.Counter()


def run_checkpoints(paths: list[Path], generator: random.Random, deadline: float) -> None:
    while time.monotonic() < deadline:
        shape = (2, generator.randrange(8, 40), generator.randrange(30, 90), 131)
        file_format = generator.choice(["mpiio", "pnetcdf", "hdf5"])
        for action in ("write", "restart"):
            machines = SimpleNamespace(paths=generator.sample(paths, len(paths)))
            command = make_mpi_command(
                machines, action, generator.randrange(2, 6), shape, file_format,
                generator.choice(["collective", "independent"]),
                generator.choice(["ompio", "romio321"]))
            result = subprocess.run([*map(str, command)], capture_output=True, text=True)
            assert result.returncode == 0, (command, result.stdout, result.stderr)
            assert action == "write" or "verified 2 steps" in result.stdout
        os.rename(paths[0] / CHECKPOINT_NAME, paths[0] / f"old{generator.randrange(6)}")
        COUNTS["checkpoints"] += 1


def run_transactions(paths: list[Path], generator: random.Random, deadline: float) -> None:
    connections = [sqlite3.connect(path / "database", timeout=120) for path in paths]
    connections[0].execute("create table records (value)")
    while time.monotonic() < deadline:
        with generator.choice(connections) as connection:
            row_count = connection.execute("select count(*) from records").fetchone()[0]
            assert row_count == COUNTS["transactions"]
            connection.execute("insert into records values (?)", [generator.randbytes(3000)])
        COUNTS["transactions"] += 1
        time.sleep(0.05)
    assert connections[1].execute("pragma integrity_check").fetchone() == ("ok",)


def inject_faults(cluster: Cluster, generator: random.Random, deadline: float) -> None:
    while time.monotonic() < deadline:
        drained_node, other_node = generator.sample(cluster.list_nodes("ds"), 2)
        cluster.run_command("drain", drained_node)
        cluster.run_command("scrub", check=False)
        node = generator.choice([other_node, cluster.get_active_metadata_server()])
        if generator.random() < 0.5:
            cluster.kill_nodes(node)
            time.sleep(generator.uniform(0, 4))
            cluster.start_node(node)
        else:
            with pause_process(cluster.get_pid(node)):
                time.sleep(generator.uniform(1, 6))
        cluster.wait_until_healthy()
        time.sleep(generator.uniform(0, 3))
        cluster.run_command("undrain", drained_node)
        COUNTS["faults"] += 1


def main() -> None:
    seed, deadline = int(sys.argv[1]), time.monotonic() + int(sys.argv[2])
    directory = Path(tempfile.mkdtemp(prefix="leasefs-jobs-"))
    with enter_private_network():
        cluster = Cluster(directory / "cluster", data_servers=5, repair_delay="2s")
        try:
            cluster.start_all_nodes()
            paths = [cluster.mount().path for _ in range(3)]
            with concurrent.futures.ThreadPoolExecutor() as pool:
                futures = [pool.submit(function, argument, random.Random(seed), deadline)
                           for function, argument in [(run_checkpoints, paths),
                                                      (run_transactions, paths),
                                                      (inject_faults, cluster)]]
            print(directory, dict(COUNTS), [future.exception() for future in futures])
            assert not any(future.exception() for future in futures)
            cluster.run_command("fsck", "/")
            assert not cluster.find_crash_reports() and not cluster.find_exited_nodes()
            assert not any("damaged" in cluster.read_log(node) for node in cluster.list_nodes("ds"))
        finally:
            cluster.shut_down()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()

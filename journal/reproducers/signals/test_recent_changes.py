"""Run with pytest from a copy in tests/applications, which provides the fixtures."""

import mmap
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mpi_skipped_writes import cluster, program  # noqa: F401
from applications.test_mpi_unmarked_writes import Job
from support.cluster import Cluster
from support.processes import pause_process


@pytest.mark.parametrize("command", ["iwrite", "write_rows"])
def test_write_after_a_lost_lock_terminates_the_job(
        cluster: Cluster, program: Path, command: str) -> None:  # noqa: F811
    mount, other_directory = cluster.mount(), cluster.mount().path
    job = Job(cluster, program, mount.path, ["flock", mount.path / "lock"])
    with pause_process(mount.process.pid):
        subprocess.run(["flock", "lock", "true"], cwd=other_directory, check=True, timeout=20)
    outcome = job.run_command(command, 0, 1 << 20), job.wait_for_exit()
    assert outcome == (None, 128 + signal.SIGBUS)


def test_random_stores_into_a_sparse_file_survive_a_failover(
        start_cluster: Callable[..., Cluster]) -> None:
    servers = start_cluster(data_servers=3, metadata_servers=3, lease="4s")
    path, other_path = servers.mount().path / "file", servers.mount().path / "file"
    generator = random.Random(1)
    expected = bytearray(2000 * mmap.PAGESIZE + 123)
    with open(path, "w+b") as file:
        file.truncate(len(expected))
        with mmap.mmap(file.fileno(), 0) as mapping:
            deadline, round_count = time.monotonic() + 10, 0
            while time.monotonic() < deadline or round_count < 20:
                for _ in range(300):
                    size = generator.choice([1, 2, 8, 40, 2048, 2049, 5000])
                    offset = generator.randrange(64 * mmap.PAGESIZE)
                    data = generator.choice([bytes(size), generator.randbytes(size)])
                    mapping[offset:offset + size] = expected[offset:offset + size] = data
                    offset = generator.randrange(len(expected))
                    mapping[offset] = expected[offset] = generator.randrange(2)
                if round_count == 10:
                    servers.kill_nodes("mds0", "ds0")
                os.fsync(file.fileno())
                is_equal = other_path.read_bytes() == expected
                assert is_equal, f"round_count is {round_count}"
                round_count += 1
    print(f"round_count is {round_count}")


def test_unavailable_space_blocks_no_other_client(
        start_cluster: Callable[..., Cluster]) -> None:
    servers = start_cluster(data_servers=2, metadata_servers=1, lease="2s")
    servers.kill_nodes("ds1")
    servers.wait_for_server_state("ds1", "down")
    config_path = servers.write_client_config(operation_timeout="4s")
    paths = [servers.mount(config_path=config_path).path / "file" for _ in range(2)]
    writer = subprocess.Popen(["dd", f"of={paths[0]}", "bs=4"], stdin=subprocess.PIPE, bufsize=0)
    assert writer.stdin
    time.sleep(0.5)
    writer.stdin.write(b"data")
    time.sleep(0.2)
    servers.run_command("drain", "ds1")
    time.sleep(8)
    for command in (["cat"], ["truncate", "--size=0"]):
        start_time = time.monotonic()
        result = subprocess.run([*command, paths[1]], timeout=10, capture_output=True)
        print(f"round: {result} after {time.monotonic() - start_time:.1f} s")
    writer.stdin.close()
    print(f"round: exit code {writer.wait(10)}")

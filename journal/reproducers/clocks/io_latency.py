"""Measures library calls under faults that affect the data servers' clock queries.

Usage: LEASEFS_BUILD=BUILD python3 io_latency.py SCENARIO...
"""

import concurrent.futures
import contextlib
import os
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

os.environ["LEASEFS_BINARY"] = os.environ["LEASEFS_BUILD"] + "/bin/leasefs"
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests"))

from support.client import ClientError  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.network import enter_private_network  # noqa: E402
from support.processes import pause_process  # noqa: E402
from support.rate_limited_cluster import start_rate_limited_cluster  # noqa: E402

BLOCK_SIZE = 4096
MIB = 1 << 20


@contextlib.contextmanager
def run_cluster(**options: object) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory, enter_private_network():
        cluster = Cluster(Path(directory, "cluster"), **options)
        try:
            cluster.start_all_nodes()
            yield cluster
            assert not cluster.find_exited_nodes() and not cluster.find_crash_reports()
        finally:
            cluster.shut_down()


def measure_calls(label: str, run_call: Callable[[int], None], duration: float = 4) -> None:
    latencies: list[float] = []
    deadline = time.monotonic() + duration
    while (start_time := time.monotonic()) < deadline:
        run_call(len(latencies))
        latencies.append(1000 * (time.monotonic() - start_time))
    latencies.sort()
    print(f"{label}: call_count={len(latencies)} median={latencies[len(latencies) // 2]:.2f} ms "
          f"max={latencies[-1]:.0f} ms", flush=True)


def create_reader(cluster: Cluster, path: str) -> Callable[[int], None]:
    content = os.urandom(16 * MIB)
    client = cluster.start_client()
    client.write_file(path, content)
    file = client.open_file(path, "rw")

    def read_block(index: int) -> None:
        offset = index * 1031 * BLOCK_SIZE % len(content)
        assert file.read(offset, BLOCK_SIZE) == content[offset:offset + BLOCK_SIZE]

    return read_block


def create_writer(cluster: Cluster, path: str) -> Callable[[int], None]:
    file = cluster.start_client().open_file(path, "w")

    def commit_block(index: int) -> None:
        file.write(index % 16 * MIB, os.urandom(BLOCK_SIZE))
        file.sync()

    return commit_block


def measure_peer_faults() -> None:
    with run_cluster(data_servers=5, is_partitionable=True) as cluster:
        calls = {"read": create_reader(cluster, "/a"), "commit": create_writer(cluster, "/b")}
        names = cluster.list_nodes("ds")
        faults = {"none": contextlib.nullcontext(),
                  "peer partition": cluster.firewall.block_traffic(names, names),
                  "healed": contextlib.nullcontext(),
                  "paused ds2": pause_process(cluster.get_pid("ds2"))}
        for fault_name, fault in faults.items():
            with fault:
                for call_name, run_call in calls.items():
                    measure_calls(f"{fault_name}, {call_name}", run_call)


def measure_checkpoint(rate: int, queue_ms: int, writer_count: int, size: int) -> None:
    with contextlib.ExitStack() as stack:
        cluster = start_rate_limited_cluster(stack, None, 4, rate, queue_ms=queue_ms)
        read_block = create_reader(cluster, "/old") if rate > 4 * MIB else None
        writers = [cluster.start_client() for _ in range(writer_count)]
        content = os.urandom(size)

        def write_range(index: int) -> str:
            try:
                writers[index].write_file("/new", content, index * size)
                return ""
            except ClientError as error:
                return str(error)

        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(writer_count) as executor:
            results = executor.map(write_range, range(writer_count))
            if read_block:
                time.sleep(1)
                measure_calls("read during the checkpoint", read_block)
            errors = [error for error in results if error]
        print(f"rate={rate} queue_ms={queue_ms}: {time.monotonic() - start_time:.1f} s, "
              f"error_count={len(errors)} {errors[:1]}", flush=True)


SCENARIOS: dict[str, Callable[[], None]] = {
    "peers": measure_peer_faults,
    "saturated": lambda: measure_checkpoint(12_500_000, 50, 16, 12 * MIB),
    "small_queue": lambda: measure_checkpoint(12_500_000, 2, 16, 12 * MIB),
    "slow": lambda: measure_checkpoint(250_000, 6000, 16, MIB // 2),
    "slow_small_queue": lambda: measure_checkpoint(250_000, 50, 16, MIB // 2),
}

if __name__ == "__main__":
    for scenario in sys.argv[1:]:
        SCENARIOS[scenario]()

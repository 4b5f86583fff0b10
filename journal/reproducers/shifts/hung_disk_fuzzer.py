"""Runs operator procedures under checkpoint load while one disk or server has a fault.

Usage: hung_disk_fuzzer.py SEED SECONDS [--plant]. Needs root and LEASEFS_BUILD.
No call may fail, and each round must end with full redundancy, the expected bytes, and a passing
fsck and scrub. --plant changes one expected byte, which the check must report.
"""
import concurrent.futures
import contextlib
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "upgrades"))

from fuzzer_support import Cluster, run_cluster  # noqa: E402
from cluster.workloads import MIB, Checkpoint, ExpectedFiles  # noqa: E402
from support.loop_disk import LoopDisk  # noqa: E402

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
generator = random.Random(SEED)
SERVER_COUNT, DISK_COUNT = 4, 1 + SEED % 3


def unmount_all(path: Path) -> None:
    while subprocess.run(["umount", "--lazy", "--quiet", path]).returncode == 0:
        pass


class NestedDisk:
    """A file system whose image is on `outer_disk`. Freezing that blocks its device."""

    def __init__(self, path: Path, stack: contextlib.ExitStack) -> None:
        self.path, self.outer_path = path, path.with_suffix(".outer")
        self.source_path = path.with_suffix(".source")
        for directory in (self.path, self.outer_path, self.source_path):
            directory.mkdir()
        self.outer_disk = LoopDisk(path.with_suffix(".image"), self.outer_path, 4096 * MIB)
        stack.callback(self.outer_disk.remove)
        stack.callback(unmount_all, self.source_path)
        stack.callback(unmount_all, self.path)
        self.mount_empty_disk()

    def mount_empty_disk(self) -> None:
        unmount_all(self.path)
        unmount_all(self.source_path)
        (self.outer_path / "image").unlink(missing_ok=True)
        self.inner_disk = LoopDisk(self.outer_path / "image", self.source_path, 1024 * MIB)
        self.mount_disk()

    def mount_disk(self) -> None:
        subprocess.run(["mount", "--bind", self.source_path, self.path], check=True)


@contextlib.contextmanager
def inject_fault(cluster: Cluster, fault: str, node: str, disk: NestedDisk) -> Iterator[None]:
    if fault == "hang":
        with disk.outer_disk.freeze():
            yield
    elif fault == "freeze":
        with disk.inner_disk.freeze():
            yield
    elif fault == "unmount":
        unmount_all(disk.path)
        yield
        disk.mount_disk()
    elif fault == "error":
        disk.inner_disk.cut_power()
        yield
        disk.mount_empty_disk()
    elif fault == "replace":
        disk.mount_empty_disk()
        yield
    else:
        cluster.run_command("maintenance", node, "--duration", "1h")
        cluster.stop_node(node)
        yield
        cluster.start_node(node)
        cluster.run_command("maintenance", node, "--duration", "0s")


def run_round(files: ExpectedFiles, disks: dict[str, list[NestedDisk]], index: int) -> None:
    cluster = files.cluster
    node, drained_node = generator.choice(list(disks)), generator.choice(list(disks))
    fault = generator.choice(
        ["hang", "hang", "hang", "freeze", "unmount", "error", "replace", "maintenance"])
    procedure = generator.choice([("drain", drained_node), ("drain", node), ("rebalance",),
                                  ("scrub",)])
    duration, has_failover = generator.choice([1, 3, 3, 8, 8, 34]), generator.random() < 0.3
    print(index, node, fault, procedure, f"{duration=} {has_failover=}", flush=True)
    path = f"/checkpoint{index}"
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        with Checkpoint(files, path, 2, generator.choice([None, 10])):
            time.sleep(generator.random())
            command = pool.submit(cluster.run_command, *procedure, "--wait", check=False,
                                  timeout=150)
            time.sleep(generator.choice([0, 0.1, 1, 2.2]))
            with inject_fault(cluster, fault, node, generator.choice(disks[node])):
                deadline = time.monotonic() + duration
                if has_failover:
                    time.sleep(generator.random() * min(duration, 4))
                    cluster.kill_nodes(active := cluster.get_active_metadata_server())
                    cluster.start_node(active)
                files.verify_files()
                time.sleep(max(0, deadline - time.monotonic()))
        if command.result().returncode != 0:
            print("  ", command.result().stderr.splitlines()[-1], flush=True)
    cluster.wait_until_healthy()
    cluster.run_command(*procedure, "--wait", timeout=150)
    if procedure[0] == "drain":
        cluster.run_command("undrain", procedure[1])
    if "--plant" in sys.argv:
        files.contents[path][100] ^= 1
    stopped_node = generator.choice(list(disks))
    cluster.kill_nodes(stopped_node)
    files.verify_files()
    cluster.start_node(stopped_node)
    cluster.wait_until_healthy()
    cluster.run_command("fsck")
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0
    if files.contents.pop(f"/checkpoint{index - 1}", None):
        cluster.run_command("rm", f"/checkpoint{index - 1}")


def run_fuzzer() -> None:
    with run_cluster(data_servers=SERVER_COUNT, metadata_servers=2, repair_delay="4s",
                     move_delay="2s") as cluster, contextlib.ExitStack() as stack:
        disks = {node: [NestedDisk(cluster.directory / node / f"data{index}", stack)
                        for index in range(DISK_COUNT)] for node in cluster.list_nodes("ds")}
        for node, node_disks in disks.items():
            cluster.reconfigure_node(node, data_dir=[str(disk.path) for disk in node_disks])
        files = ExpectedFiles(cluster).write_files(count=3)
        deadline, index = time.monotonic() + DURATION, 0
        while time.monotonic() < deadline:
            run_round(files, disks, index := index + 1)
        print(f"passed {index} rounds")


if __name__ == "__main__":
    run_fuzzer()

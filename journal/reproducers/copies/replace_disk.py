"""Replaces a failed disk, injects a fault during the copies, and reads ds0's replicas.

Usage, as root: LEASEFS_BUILD=DIRECTORY replace_disk.py FAULT SEED [FILE_COUNT FILE_MIB]
FAULT is one of none, kill, stop, source, failover, second, original, write, write-kill.
"""

import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BUILD = Path(os.environ["LEASEFS_BUILD"])
os.environ.update(LEASEFS_BINARY=str(BUILD / "bin/leasefs"), LEASEFS_LIBRARY_BUILD=str(BUILD))
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests"))

from cluster.test_several_disks import wait_for_disk  # noqa: E402
from support.client import ClientError  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.network import enter_private_network  # noqa: E402
from support.processes import WaitTimeoutError  # noqa: E402

MIB = 1 << 20


def mount_disk(path: Path) -> None:
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M,mode=700", "tmpfs", path], check=True)


def unmount_disk(path: Path) -> None:
    if path.is_mount():
        subprocess.run(["umount", "--lazy", path], check=True)


def get_used_mib(path: Path) -> int:
    return shutil.disk_usage(path).used // MIB


def overwrite_files(cluster: Cluster, contents: dict[str, bytearray], seed: int,
                    stop_event: threading.Event) -> None:
    generator, client, commit_count = random.Random(seed), cluster.start_client("writer"), 0
    while not stop_event.wait(0.02):
        path = generator.choice(list(contents))
        offset, data = generator.randrange(len(contents[path]) - 4096), os.urandom(4096)
        try:
            with client.open_file(path, "rw") as file:
                file.write(offset, data)
                file.sync()
        except ClientError as error:
            print("write failed:", path, error)
            del contents[path]
            continue
        contents[path][offset:offset + len(data)] = data
        commit_count += 1
    print("commit_count", commit_count)


def run_scenario(cluster: Cluster, disks: list[Path], fault: str, seed: int, file_count: int,
                 file_mib: int) -> None:
    for disk in disks[:2]:
        mount_disk(disk)
    cluster.reconfigure_node("ds0", data_dir=list(map(str, disks[:2])))
    client = cluster.start_client()
    contents = {f"/file{index}": bytearray(os.urandom(file_mib * MIB))
                for index in range(file_count)}
    for path, data in contents.items():
        client.write_file(path, bytes(data))
    if fault == "original":
        disks[2].mkdir()
        subprocess.run(["mount", "--bind", disks[0], disks[2]], check=True)
    unmount_disk(disks[0])
    wait_for_disk(cluster, "ds0", 0, lambda disk: disk["state"] == "failed", "disk 0 fails")
    time.sleep(4)
    stop_event = threading.Event()
    writer = threading.Thread(target=overwrite_files, args=(cluster, contents, seed, stop_event),
                              daemon=True)
    if fault.startswith("write"):
        writer.start()
    mount_disk(disks[0])
    deadline = time.monotonic() + 15
    while get_used_mib(disks[0]) < 1 + 3 * seed and time.monotonic() < deadline:
        time.sleep(0.001)
    print("used MiB at the fault", [get_used_mib(disk) for disk in disks[:2]])
    if fault in ("kill", "write-kill", "source", "failover"):
        node = {"source": "ds1", "failover": "mds0"}.get(fault, "ds0")
        cluster.kill_nodes(node)
        cluster.start_node(node)
    elif fault == "stop":
        cluster.stop_node("ds0")
        cluster.start_node("ds0")
    elif fault in ("second", "original"):
        unmount_disk(disks[0])
        wait_for_disk(cluster, "ds0", 0, lambda disk: disk["state"] == "failed", "disk 0 fails")
        if fault == "second":
            mount_disk(disks[0])
        else:
            subprocess.run(["mount", "--bind", disks[2], disks[0]], check=True)
    time.sleep(4)
    stop_event.set()
    try:
        cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0,
                                "degraded_stripe_count is 0", timeout=30)
    except WaitTimeoutError:
        print("DEGRADED", [get_used_mib(disk) for disk in disks[:2]])
        print(cluster.run_command("status").stdout, cluster.read_log("ds0")[-700:])
        for disk in disks[:2]:
            print(disk.name, {log.name: log.stat().st_size for log in disk.rglob("*.log")})
        return
    if writer.is_alive():
        writer.join()
    time.sleep(2)
    print("used MiB after the repair", [get_used_mib(disk) for disk in disks[:2]])
    cluster.kill_nodes("ds1")
    cluster.wait_for_server_state("ds1", "down")
    reader = cluster.start_client("reader")
    print("mismatches", [path for path, data in contents.items() if reader.read_file(path) != data],
          "crashes", cluster.find_crash_reports())


def main() -> None:
    fault, seed = sys.argv[1], int(sys.argv[2])
    file_count, file_mib = map(int, sys.argv[3:] or (17, 10))
    with tempfile.TemporaryDirectory() as directory, enter_private_network():
        cluster = Cluster(Path(directory) / "cluster", data_servers=2, metadata_servers=1,
                          repair_delay="2s")
        disks = [cluster.directory / "ds0" / f"disk{index}" for index in range(3)]
        try:
            cluster.start_all_nodes()
            run_scenario(cluster, disks, fault, seed, file_count, file_mib)
        finally:
            cluster.shut_down()
            for disk in disks:
                unmount_disk(disk)


if __name__ == "__main__":
    main()

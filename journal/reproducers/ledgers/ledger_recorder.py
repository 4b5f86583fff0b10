"""Records under disk faults: SEED SECONDS OUTPUT_DIRECTORY MIRRORS DISK_COUNT [--full] [--control].

--full keeps the cluster nearly full, and --control injects no faults.
"""
import contextlib
import itertools
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path
from typing import Any

from ledger_support import IS_CONTROL, MIB, Cluster, Disk, attach_disks, run_check, start_cluster
from history_checker import check_directory
from history_recorder import LEASE_SECONDS, Recorder
from ledger_checker import check_ledgers

IS_FULL = "--full" in sys.argv


class DiskFaultRecorder(Recorder):
    def __init__(self, cluster: Cluster, output_directory: Path, disks: dict[str, list[Disk]],
                 mirror_count: int) -> None:
        super().__init__(cluster, "single", output_directory)
        self.disks, self.mirror_count = disks, mirror_count
        self.old_images: dict[Disk, Path] = {}
        self.full_event = threading.Event()

    def cycle_power(self, nodes: list[str]) -> None:
        for node in nodes:
            pid = self.cluster.get_pid(node)
            (os.killpg if os.getpgid(pid) == pid else os.kill)(pid, signal.SIGSTOP)
        time.sleep(0.05)
        disks = [disk for node in nodes for disk in self.disks.get(node, [])]
        for disk in disks:
            disk.cut_power()
        self.cluster.kill_nodes(*nodes)
        for disk in disks:
            disk.restore_power()
        self.cluster.start_nodes(nodes)

    def exchange_disks(self, nodes: list[str], generator: random.Random) -> None:
        images, stopped_nodes = {}, []
        for node in nodes:
            if generator.random() < 0.4:
                self.cluster.kill_nodes(node)
                stopped_nodes.append(node)
            for disk in generator.sample(self.disks[node],
                                         generator.randint(1, len(self.disks[node]))):
                disk.cut_power()
                image = disk.copy_image()
                kind = generator.choice(["same", "same", "empty"] + ["old"] * 3 * (
                    disk in self.old_images))
                if kind == "same":
                    images[disk] = image
                    image = disk.copy_image()
                    if self.old_images.setdefault(disk, image) != image:
                        image.unlink()
                else:
                    image.unlink()
                    images[disk] = (self.old_images.pop(disk) if kind == "old"
                                    else disk.create_image())
                self.log_fault("  ", node, disk.path.name, kind, node in stopped_nodes)
                disk.detach_image()
        time.sleep(generator.choice([0, 0, 1.5, 4]))
        for disk, image in images.items():
            disk.attach_image(image)
        for node in stopped_nodes:
            self.cluster.start_node(node)
        time.sleep(1.5)

    def inject_server_fault(self, role: str, generator: random.Random) -> Any:
        if IS_CONTROL:
            return self.stop_event.wait()
        cluster, servers = self.cluster, self.cluster.list_nodes("ds")
        kind = generator.choice(["power_all", "power_data", "power_some", "power_some", "freeze",
                                 "exchange", "exchange", "exchange", "partition", "mds"])
        if kind == "mds":
            return super().inject_server_fault("mds", generator)
        nodes = {"power_all": cluster.list_nodes(), "power_data": servers,
                 "power_some": generator.sample(servers, generator.randint(1, 3))}.get(
                     kind, generator.sample(servers, self.mirror_count - 1))
        if kind == "exchange":
            cluster.wait_until_healthy()
        self.log_fault(kind, *nodes)
        if kind.startswith("power"):
            self.cycle_power(nodes)
        elif kind == "exchange":
            self.exchange_disks(nodes, generator)
        elif kind == "partition":
            self.partition_node(nodes[0], generator, generator.choice([1, 4]))
        else:
            with generator.choice(self.disks[nodes[0]]).freeze_writes():
                time.sleep(generator.choice([1, 3, 5]))
        self.log_fault("  end", kind)
        self.stop_event.wait(generator.choice([0.2, 1, 3]))

    def fill_cluster(self) -> None:
        """Writes files until ENOSPC, and then deletes a few."""
        client, paths = self.cluster.start_client("filler"), []
        for number in itertools.takewhile(lambda _: not self.stop_event.is_set(),
                                          itertools.count()):
            paths.append(f"/filler.{number}")
            file = None
            try:
                file = client.open_file(paths[-1], "w")
                file.write(0, os.urandom(4 * MIB))
                file.close()
            except OSError:
                with contextlib.suppress(OSError):
                    file and file.close()
                self.full_event.set()
                self.stop_event.wait(3)
                for _ in range(min(4, len(paths))):
                    with contextlib.suppress(OSError):
                        client.remove_file(paths.pop(random.randrange(len(paths))))
                self.stop_event.wait(2)
        for path in paths:
            with contextlib.suppress(OSError):
                client.remove_file(path)

    def record_history(self, seed: int, seconds: int) -> list[Any]:
        if IS_FULL:
            threading.Thread(target=self.fill_cluster, daemon=True).start()
            assert self.full_event.wait(120), "the cluster is not full after 120 s"
        workers = [self.cluster.start_process(
            [sys.executable, Path(__file__).with_name("ledger_worker.py"), seed * 10 + index,
             self.output_directory, self.cluster.config_path,
             *(mount.path for mount in self.mounts.values())], f"ledger{index}")
            for index in range(4)]
        problems = super().record_history(seed, seconds)
        return problems + [f"a ledger worker exited with {worker.returncode}"
                           for worker in workers if worker.wait(150)]


def find_violations() -> list[Any]:
    seed, seconds, output_directory, mirrors, disk_count = sys.argv[1:6]
    os.makedirs(output_directory)
    os.environ["LOG_DIRECTORY"] = f"{output_directory}/logs"
    disk_size = (130 if IS_FULL else 450) * MIB // int(disk_count) // MIB * MIB
    with start_cluster(data_servers=5, lease=f"{LEASE_SECONDS}s", repair_delay="2s",
                       move_delay="1s", snapshot_entries=300, io_threads=1,
                       mirrors=mirrors) as cluster, \
            attach_disks(cluster, int(disk_count), disk_size) as disks:
        print(cluster.directory, flush=True)
        recorder = DiskFaultRecorder(cluster, Path(output_directory), disks, int(mirrors))
        try:
            problems = recorder.record_history(int(seed), int(seconds))
        finally:
            print(*recorder.thread_errors, sep="\n")
    return (problems + recorder.thread_errors + check_ledgers(output_directory)
            + check_directory(output_directory, False))


if __name__ == "__main__":
    run_check(find_violations)

#!/usr/bin/env python3
"""Compares files with an exact model across compaction, manifests, power loss and wiped disks.

Usage: model_fuzzer.py SEED ROUND_COUNT. Each file has three handles, of two clients, that commit
in random order. The servers have 320 MiB loop devices and write through the page cache.
"""
import concurrent.futures
import os
import random
import shutil
import signal
import sys
import time

from core_support import MIB, Cluster, Library, LoopDisk, run_check, wait_until

SERVERS = [f"ds{index}" for index in range(4)]
MAX_SIZE = 12 * MIB


class ModelFile:
    def __init__(self, clients, path, seed):
        self.random, self.path, self.content = random.Random(seed), path, bytearray()
        self.handles = [(client, client.open_file(
            path, stripe_count=self.random.choice([1, 2]),
            stripe_unit=self.random.choice([4096, 65536, MIB]))) for client in clients]

    def change_content(self):
        for _ in range(self.random.choice([0, 5, 150, 300])):
            (client, handle), choice = self.random.choice(self.handles), self.random.random()
            offset = self.random.randrange(MAX_SIZE)
            if choice < 0.01:
                client.truncate_file(handle, offset)
                self.content = self.content[:offset].ljust(offset, b"\0")
            elif choice < 0.3:
                if handle is not self.handles[0][1]:  # That one keeps old uncommitted batches.
                    client.sync_file(handle)
            else:
                size = self.random.choice([1, 100, 5000, 70000, 400000])
                data = self.random.choice([self.random.randbytes(size),
                                           (self.random.randbytes(4) * size)[:size]])
                client.write_bytes(handle, data, offset)
                self.content.extend(bytes(max(0, offset - len(self.content))))
                self.content[offset:offset + size] = data

    def matches_model(self):
        client, handle = self.handles[1]
        return client.read_bytes(handle, 2 * MAX_SIZE, 0) == self.content


def check_promise(directory):
    random.seed(int(sys.argv[1]))
    cluster = Cluster(directory, "--data-servers", 4, "--direct-writes", "false")
    cluster.send_signal(SERVERS, signal.SIGTERM)
    disks = [LoopDisk(f"{cluster.directory}/{name}/data", 320 * MIB, "ext4") for name in SERVERS]
    cluster.start_nodes(SERVERS)
    assert wait_until(cluster.is_healthy, 60)
    clients = [Library(cluster.config), Library(cluster.config)]
    files = [ModelFile(clients + clients[:1], f"/file{i}", random.random()) for i in range(6)]
    pool = concurrent.futures.ThreadPoolExecutor(3)
    for round_index in range(int(sys.argv[2])):
        list(pool.map(ModelFile.change_content, files))
        time.sleep(random.choice([0, 1.5, 5.5, 6, 7]))
        fault = random.choice(["power", "power", "wipe", "none"])
        if fault == "power":
            cluster.send_signal(SERVERS, signal.SIGSTOP)
            for disk in disks:
                disk.cut_power()
            cluster.send_signal(SERVERS, signal.SIGKILL)
            for disk in disks:
                disk.restore_power()
        elif fault == "wipe":
            index = random.randrange(len(SERVERS))
            cluster.send_signal([SERVERS[index]], signal.SIGKILL)
            for entry in os.scandir(disks[index].path):
                (shutil.rmtree if entry.is_dir() else os.unlink)(entry.path)
        cluster.require_cli("cluster", "up", "--dir", cluster.directory)
        assert wait_until(cluster.is_healthy, 60), "the cluster stays degraded"
        for file in files:
            if random.random() < 0.6 and not file.matches_model():
                return False, "the model", f"other bytes in {file.path} in round {round_index}"
    is_equal = all(file.matches_model() for file in files)
    return is_equal, "the model", f"is_equal {is_equal}, fsck {cluster.run_cli('fsck').returncode}"


run_check(check_promise, 1200)

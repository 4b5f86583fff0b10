#!/usr/bin/env python3
"""Compares each mirror with a model after rebuilds that kills interrupt, under overwrites.

Usage: rebuild_fuzzer.py SEED SECONDS [--capacity=SIZE] [--plant]. --plant falsifies the model.
"""
import os
import random
import shutil
import signal
import subprocess
import sys
import time

from core_support import MIB, Cluster, Library, run_check, wait_until

MAX_SIZE = 48 * MIB


def write_ranges(client, handle, model):
    for _ in range(random.randrange(1, 25)):
        size = random.choice([1, 3000, 70000, 2 * MIB])
        offset = random.randrange(MAX_SIZE - size)
        data = random.choice([random.randbytes(size), random.randbytes(1) * size])
        client.write_bytes(handle, data, offset)
        model.extend(bytes(max(0, offset + size - len(model))))
        model[offset:offset + size] = data


def damage_directory(path):
    mode = random.choice(["empty", "old", "flip", "delete", "shorten"])
    logs = [entry.path for entry in os.scandir(path) if entry.name[0].isdigit()]
    if mode in ("empty", "old"):
        shutil.rmtree(path)
        if mode == "old" and os.path.exists(path + ".copy"):
            os.rename(path + ".copy", path)
        os.makedirs(path, exist_ok=True)
        return mode
    for log in random.sample(logs, min(len(logs), 3)):
        offset = random.randrange(os.path.getsize(log) + 1)
        if mode == "flip":
            with open(log, "r+b") as file:
                os.pwrite(file.fileno(), b"X" * 10, random.choice([offset, offset % 9000]))
        elif mode == "delete":
            os.unlink(log)
        else:
            os.truncate(log, offset)
    return mode


def check_promise(directory):
    random.seed(int(sys.argv[1]))
    cluster = Cluster(directory, "--data-servers", 2, "--metadata-servers", 1, "--io-threads", 1,
                      *[item for item in sys.argv if item.startswith("--capacity=")])
    subprocess.run("tc qdisc add dev lo root tbf rate 800mbit burst 256k latency 20ms".split(),
                   check=True)
    client, model = Library(cluster.config), bytearray()
    handle = client.open_file("/file", stripe_count=2)
    deadline, round_count = time.monotonic() + int(sys.argv[2]), 0
    while time.monotonic() < deadline:
        round_count += 1
        target, source = random.sample(["ds0", "ds1"], 2)
        path = f"{cluster.directory}/{target}/data"
        write_ranges(client, handle, model)
        if random.random() < 0.3:
            del model[random.randrange(len(model) // 2, len(model)):]
            client.truncate_file(handle, len(model))
        elif random.random() < 0.5:
            client.sync_file(handle)
        time.sleep(random.choice([0, 1.5]))
        cluster.send_signal([target], signal.SIGKILL)
        mode = damage_directory(path)
        for _ in range(random.randrange(3)):
            cluster.start_nodes([target])
            time.sleep(random.uniform(0, 0.5))
            cluster.send_signal([target], signal.SIGKILL)
        cluster.start_nodes([target])
        write_ranges(client, handle, model)
        client.sync_file(handle)
        assert wait_until(cluster.is_healthy, 60), f"degraded after {mode}"
        scrub = cluster.run_cli("scrub", "--wait")
        assert wait_until(cluster.is_healthy, 60), f"degraded after {mode} and a scrub"
        print(round_count, target, mode, "scrub", scrub.returncode, flush=True)
        cluster.send_signal([source], signal.SIGKILL)
        if "--plant" in sys.argv:
            model[0] ^= 1
        reader = client.open_file("/file", os.O_RDONLY)
        if client.read_bytes(reader, MAX_SIZE, 0) != model:
            return False, "the model's bytes", f"others on {target} after {mode}"
        client.close_file(reader)
        source_path = f"{cluster.directory}/{source}/data"
        if not os.path.exists(source_path + ".copy"):
            shutil.copytree(source_path, source_path + ".copy")
        cluster.start_nodes([source])
        assert wait_until(cluster.is_healthy, 60), "degraded after a restart"
    return True, "the model's bytes", f"them in {round_count} rounds"


run_check(check_promise, int(sys.argv[2]) + 200)

"""Damages one etcd member at a time, with restarts of the others, while directories are created.
Usage: etcd_fuzzer.py SEED SECONDS"""
import glob
import os
import random
import shutil
import signal
import sys
import threading
import time

from harness import log_line, wait_until
from operator_support import run_reproducer

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
MEMBERS = ["etcd0", "etcd1", "etcd2"]
generator = random.Random(SEED)
saved_names = []


def create_directories(cluster, stop_event):
    index = 0
    while not stop_event.wait(0.05):
        index += 1
        if cluster.run_cli("mkdir", f"/d{index}").returncode == 0:
            saved_names.append(f"d{index}")


def is_serving(cluster):
    return all(cluster.run_etcdctl([name], "--command-timeout=2s", "get", "x").returncode == 0
               for name in MEMBERS)


def damage_member(cluster, name):
    path, copy_path = f"{cluster.directory}/{name}/data", f"{cluster.directory}/{name}/copy"
    kind = generator.choice(["wipe", "wipe_init", "copy", "rollback", "rollback_database",
                             "flip_database", "flip_database", "flip_log", "cut_log", "none"])
    log_line("damage", kind, name)
    if kind.startswith("wipe"):
        shutil.rmtree(path)
        if kind == "wipe_init":
            cluster.initialize_member(name)
    elif kind == "copy":
        shutil.rmtree(path)
        shutil.copytree(copy_path, path)
    elif kind == "rollback":
        for entry in ("wal", "snap"):
            shutil.rmtree(f"{path}/member/{entry}")
            shutil.copytree(f"{copy_path}/member/{entry}", f"{path}/member/{entry}")
    elif kind == "rollback_database":
        shutil.copy(f"{copy_path}/member/snap/db", f"{path}/member/snap/db")
    elif kind != "none":
        target = (f"{path}/member/snap/db" if kind == "flip_database"
                  else max(glob.glob(f"{path}/member/wal/*.wal")))
        with open(target, "r+b") as file:
            content = file.read().rstrip(b"\0")
            if kind == "cut_log":
                file.truncate(len(content) - generator.randrange(1, min(len(content), 5000)))
            for _ in range(0 if kind == "cut_log" else 20 if kind == "flip_database" else 1):
                offset = generator.randrange(len(content))
                os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), offset)


def run_round(cluster):
    name = generator.choice(MEMBERS)
    others = [member for member in MEMBERS if member != name]
    cluster.kill_node(name, signal.SIGSTOP)
    shutil.rmtree(f"{cluster.directory}/{name}/copy", ignore_errors=True)
    shutil.copytree(f"{cluster.directory}/{name}/data", f"{cluster.directory}/{name}/copy",
                    ignore=shutil.ignore_patterns("*.tmp"))
    cluster.kill_node(name, signal.SIGCONT)
    time.sleep(1)
    stopped = [name] + generator.sample(others, generator.choice([0, 1, 2, 2]))
    if len(stopped) > 1 and generator.random() < 0.6:
        cluster.kill_node(stopped[1])
        time.sleep(3)  # That member lags.
    cluster.stop_nodes(*stopped, signal_number=signal.SIGKILL)
    damage_member(cluster, name)
    generator.shuffle(stopped)
    log_line("start", stopped)
    for member in stopped:
        cluster.extra_starts.append(
            cluster.spawn_cli("cluster", "start", "--dir", cluster.directory, member))
        time.sleep(generator.choice([0.1, 0.1, 2]))
    if generator.random() < 0.5:
        time.sleep(generator.random() * 3)
        member = generator.choice(MEMBERS)
        log_line("restart", member)
        cluster.kill_node(member)
        time.sleep(0.3)
        cluster.start_nodes(member)
    return wait_until(lambda: is_serving(cluster), 70) is not None


def check_history(cluster):
    cluster.set_operation_timeout("10s")
    cluster.extra_starts = []
    stop_event = threading.Event()
    thread = threading.Thread(target=create_directories, args=(cluster, stop_event))
    thread.start()
    deadline, round_count, problem = time.monotonic() + DURATION, 0, None
    try:
        while time.monotonic() < deadline and not problem:
            round_count += 1
            if not run_round(cluster):
                problem = "a member does not serve"
                break
            time.sleep(1)
            for name in cluster.list_nodes("mds") if generator.random() < 0.4 else []:
                cluster.kill_node(name)
                cluster.start_nodes(name)
            expected = set(saved_names)
            result = cluster.run_cli("ls", "/")
            missing = expected - {word.rstrip("/") for word in result.stdout.split()}
            if missing:
                problem = f"{len(missing)} names are missing {result.stderr}"
    finally:
        stop_event.set()
        thread.join()
        for process in cluster.extra_starts:
            process.kill()
    return not problem, "no problem", f"{problem} in {round_count} rounds, {len(saved_names)} names"


run_reproducer(check_history, "--data-servers", 2, "--metadata-servers", 2,
               "--snapshot-entries", 300)

#!/usr/bin/env python3
"""Random namespace, lock and quota calls of four processes, during evictions and failovers.

Usage: metadata_fuzzer.py SEED ROUND_COUNT. After each round no server may have exited, quota usage
must equal that of a scan, and a restart of all metadata servers must change no attribute.
"""
import contextlib
import fcntl
import json
import os
import random
import signal
import stat
import subprocess
import sys
import time

from core_support import Cluster, has_exited, run_check, wait_until

METADATA_SERVERS = ["mds0", "mds1", "mds2"]
NODES = METADATA_SERVERS + ["ds0", "ds1", "ds2", "ds3"]


def select_path(root):
    return os.path.join(root, random.choice("pq"), *random.choices("abc", k=random.randint(1, 3)))


def run_worker(root, seconds):
    deadline, descriptors = time.monotonic() + seconds, []
    while time.monotonic() < deadline:
        path, other = select_path(root), select_path(root)
        descriptor = random.choice(descriptors or [-1])
        calls = [lambda: os.mkdir(path), lambda: os.rmdir(path), lambda: os.unlink(path),
                 lambda: os.rename(path, other), lambda: os.link(path, other),
                 lambda: os.chown(path, random.randint(1, 3), random.randint(1, 3)),
                 lambda: descriptors.append(os.open(path, random.choice(
                     [os.O_RDONLY, os.O_RDWR | os.O_CREAT | os.O_APPEND]))),
                 lambda: os.write(descriptor, b"x" * random.randrange(200000)),
                 lambda: os.write(descriptor, b"x"), lambda: os.pread(descriptor, 9999, 0),
                 lambda: os.ftruncate(descriptor, 0), lambda: os.stat(path),
                 lambda: fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB, 10, 5),
                 lambda: os.setxattr(path, "user.key", os.urandom(4))]
        with contextlib.suppress(OSError, ValueError):
            random.choice(calls)()
            if len(descriptors) > 4:
                os.close(descriptors.pop(0))


def scan_tree(root):
    entries = {}
    for parent, directories, files in os.walk(root):
        for path in (f"{parent}/{name}" for name in directories + files):
            status = os.lstat(path)
            entries[path] = (status.st_ino, status.st_uid, status.st_mode, status.st_size,
                             status.st_gid, status.st_nlink, status.st_mtime_ns, status.st_ctime_ns,
                             [os.getxattr(path, name) for name in os.listxattr(path)])
    return entries


def is_idle(status):
    return not status["layout_count"] and not status["in_grace"]


def get_quotas(cluster):
    return json.loads(cluster.require_cli("quota", "show", "--json"))["quotas"]


def compare_usage(cluster, entries):
    for quota in get_quotas(cluster):
        if quota["kind"] == "user" and quota["id"]:
            sizes = {entry[0]: entry[3] if stat.S_ISREG(entry[2]) else 0
                     for entry in entries.values() if entry[1] == quota["id"]}
            if (quota["used_bytes"], quota["file_count"]) != (sum(sizes.values()), len(sizes)):
                return f"{quota} against {sum(sizes.values())} bytes in {len(sizes)} inodes"
    return None


def check_promise(directory):
    random.seed(int(sys.argv[1]))
    cluster = Cluster(directory, "--data-servers", 4, "--snapshot-entries", 200, "--lease", "4s")
    roots = [cluster.start_mount()[0] for _ in range(2)]
    for name in "pq":
        os.mkdir(f"{roots[0]}/{name}")
    for round_index in range(int(sys.argv[2])):
        workers = [subprocess.Popen([sys.executable, __file__, "worker", root, "8"])
                   for root in roots * 2]
        while any(worker.poll() is None for worker in workers):
            choice = random.random()
            if choice < 0.02:
                name = cluster.get_status()["active_metadata_server"]
                cluster.send_signal([name], signal.SIGKILL)
                cluster.start_nodes([name])
            elif choice < 0.05:
                clients = json.loads(cluster.require_cli("status", "--clients", "--json"))
                for client in clients["clients"][:1]:
                    cluster.run_cli("evict", client["client_id"])
            elif choice < 0.2:
                cluster.run_cli("recall", select_path("/"))
            else:
                subject = random.choice([("--directory", select_path("/")), ("--directory", "/p"),
                                         ("--user", random.randint(1, 3))])
                cluster.run_cli("quota", "set", *subject, "--bytes", random.choice([0, 0, "1M"]))
            time.sleep(0.1)
        exited = [name for name in NODES if has_exited(cluster.get_pid(name))]
        if exited:
            return False, "no exit", f"the exit of {exited} in round {round_index}"
        assert wait_until(lambda: is_idle(cluster.get_status()), 20), "layouts remain"
        time.sleep(0.5)
        entries = scan_tree(roots[0])
        if not wait_until(lambda: not compare_usage(cluster, entries), 12):
            return False, "equal usage", compare_usage(cluster, entries)
        quotas = get_quotas(cluster)
        cluster.send_signal(METADATA_SERVERS, signal.SIGKILL)
        cluster.require_cli("cluster", "up", "--dir", cluster.directory)
        if (entries, quotas) != (scan_tree(roots[0]), get_quotas(cluster)):
            return False, "equal metadata", f"a difference in round {round_index}"
    return True, "no violation", "no violation"


if sys.argv[1] == "worker":
    run_worker(sys.argv[2], int(sys.argv[3]))
else:
    run_check(check_promise, 1200)

#!/usr/bin/env python3
"""Records library clients and mounts under random faults, and checks the history.

Usage: history_recorder.py SEED SECONDS MIRRORS FILE_SYSTEM FAULT,FAULT,...
FILE_SYSTEM is ext4 or xfs for loop devices, or none. LOG_DIRECTORY keeps logs and history.
"""
import contextlib
import hashlib
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time

from core_support import MIB, Cluster, Library, LoopDisk, run_check, wait_until
from history_checker import END_OF_FILE, GARBAGE, ZEROS, report_history

CELL_SIZE, CELL_COUNT, RECORD_SIZE, QUOTA_BYTES = 5000, 600, 200, 12 * MIB
SERVERS = [f"ds{index}" for index in range(6)]
MEMBERS, METADATA_SERVERS = ["etcd0", "etcd1", "etcd2"], ["mds0", "mds1", "mds2"]
SHARED_PATHS = ["shared0", "shared1", "shared2"]  # Only shared0 is never truncated.


def make_cell(write_id, index, size=CELL_SIZE):
    header = struct.pack("QQ", write_id, index)
    if write_id % 2:
        return (header * (size // 16 + 1))[:size]
    return header + hashlib.shake_128(header).digest(size - 16)


def decode_cells(data, first, count, size=CELL_SIZE):
    values = []
    for index in range(count):
        cell = data[index * size:(index + 1) * size]
        write_id = int.from_bytes(cell[:8], "little")
        if cell == bytes(size) or not cell:
            values.append(ZEROS if cell else END_OF_FILE)
        else:
            is_valid = cell == make_cell(write_id, 0 if first is None else first + index, size)
            values.append(write_id if is_valid else GARBAGE)
    return values


class MountClient:
    def __init__(self, root):
        self.root = root

    def open_file(self, path, flags):
        return os.open(f"{self.root}/{path}", flags, 0o644)

    def rename_file(self, source, target):
        os.rename(f"{self.root}/{source}", f"{self.root}/{target}")

    def remove_file(self, path):
        os.unlink(f"{self.root}/{path}")

    write_bytes, read_bytes, append_bytes = os.pwrite, os.pread, os.write
    truncate_file, sync_file, close_file = os.ftruncate, os.fsync, os.close


class Recorder:
    def __init__(self, directory, number, name, client):
        self.log = open(f"{directory}/history{number}.txt", "w", buffering=1)
        self.last_id, self.name, self.client = number << 32, name, client
        self.random = random.Random(number)

    @contextlib.contextmanager
    def record_call(self, operation, **fields):
        self.last_id += 1
        result = {"id": self.last_id}
        self.log.write(json.dumps({**result, "op": operation, "client": self.name, **fields,
                                   "start": time.monotonic()}) + "\n")
        try:
            yield result
            result["ok"] = True
        except OSError as error:
            result.update(errno=error.errno, message=error.strerror)
        self.log.write(json.dumps({"end": time.monotonic(), **result}) + "\n")

    @contextlib.contextmanager
    def open_handle(self, path, flags):
        handle = None
        with self.record_call("open", path=path) as result:
            handle = self.client.open_file(path, flags)
        fields = {"path": path, "handle": result["id"]}
        yield handle, fields
        if handle is not None:
            with self.record_call("close", **fields) as result:
                self.client.close_file(handle)
            fields["is_closed"] = "ok" in result

    def read_cells(self, handle, fields, first, count, is_writable):
        with self.record_call("read", first=first, is_writable=is_writable,
                              is_atomic=count <= 200, **fields) as result:
            data = self.client.read_bytes(handle, count * CELL_SIZE, first * CELL_SIZE)
            result.update(end=time.monotonic(), cells=decode_cells(data, first, count))

    def run_shared(self):
        path, is_writable = self.random.choice(SHARED_PATHS), self.random.random() < 0.7
        with self.open_handle(path, os.O_RDWR if is_writable else os.O_RDONLY) as (handle, fields):
            for _ in range(0 if handle is None else self.random.randrange(40)):
                count = self.random.choice([1, 1, 3, 20, 120])
                first, choice = self.random.randrange(CELL_COUNT - count), self.random.random()
                if not is_writable or choice < 0.15:
                    self.read_cells(handle, fields, first, count, is_writable)
                elif choice < 0.25:
                    with self.record_call("sync", **fields):
                        self.client.sync_file(handle)
                elif choice < 0.26 and path != "shared0":
                    with self.record_call("truncate", size=first, **fields):
                        self.client.truncate_file(handle, first * CELL_SIZE)
                else:
                    data = b"".join(make_cell(self.last_id + 1, first + i) for i in range(count))
                    with self.record_call("write", first=first, count=count, **fields):
                        if self.client.write_bytes(handle, data, first * CELL_SIZE) != len(data):
                            raise OSError(0, "short write")
                time.sleep(self.random.choice([0, 0, 0.01, 0.05]))

    def run_append(self):
        with self.open_handle("log", os.O_WRONLY | os.O_APPEND) as (handle, fields):
            for _ in range(0 if handle is None else 5):
                with self.record_call("append", **fields) as result:
                    self.client.append_bytes(handle, make_cell(result["id"], 0, RECORD_SIZE))

    def run_checkpoint(self):
        name = f"checkpoint{(self.last_id >> 32) % 8}"
        generation, is_written = self.last_id, False
        with self.open_handle(name + ".new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as opened:
            if opened[0] is not None:
                with self.record_call("fill"):
                    data = b"".join(make_cell(generation, i) for i in range(200))
                    is_written = self.client.write_bytes(opened[0], data, 0) == len(data)
        if is_written and opened[1]["is_closed"]:
            with self.record_call("publish", path=name, generation=generation):
                self.client.rename_file(name + ".new", name)

    def run_restart(self, index=None):
        name = f"checkpoint{self.random.randrange(8) if index is None else index}"
        with self.record_call("restart", path=name) as result:
            handle = self.client.open_file(name, os.O_RDONLY)
            try:
                values = set(decode_cells(self.client.read_bytes(handle, MIB, 0), 0, 200))
                result["generation"] = min(values) if len(values) == 1 and min(
                    values) > 0 else GARBAGE
            finally:
                self.client.close_file(handle)

    def run_quota(self):
        name = f"limited/file{self.random.randrange(12)}"
        if self.random.random() < 0.3:
            with self.record_call("remove"):
                self.client.remove_file(name)
            return
        with self.open_handle(name, os.O_WRONLY | os.O_CREAT) as (handle, _):
            for index in range(0 if handle is None else self.random.randrange(12)):
                with self.record_call("fill") as result:
                    self.client.write_bytes(handle, b"q" * 300000, index * 300000)
                if "errno" in result:
                    break  # A file with holes may pass its limit; see docs/sharing.md.

    def run_final_reads(self):
        for path in SHARED_PATHS:
            with self.open_handle(path, os.O_RDONLY) as (handle, fields):
                self.read_cells(handle, fields, 0, CELL_COUNT, False)
        with self.open_handle("log", os.O_RDONLY) as (handle, fields):
            with self.record_call("read_log", **fields) as result:
                data = self.client.read_bytes(handle, 64 * MIB, 0)
                result["records"] = decode_cells(data, None, -(-len(data) // RECORD_SIZE),
                                                 RECORD_SIZE)
        for index in range(8):
            self.run_restart(index)


def run_worker(directory, number, target):
    is_mount = os.path.isdir(target)
    recorder = Recorder(directory, number, target if is_mount else f"library{number}",
                        MountClient(target) if is_mount else Library(target))
    while not os.path.exists(f"{directory}/stop"):
        recorder.random.choice([recorder.run_shared] * 3 + [
            recorder.run_append, recorder.run_checkpoint, recorder.run_restart,
            recorder.run_quota])()


class Faults:
    def __init__(self, directory, cluster, mirror_count, disks):
        self.directory, self.cluster, self.disks = directory, cluster, disks
        self.mirror_count, self.workers, self.worker_count = mirror_count, {}, 0

    def start_worker(self, index, target):
        self.worker_count += 1
        self.workers[index] = subprocess.Popen(
            [sys.executable, __file__, "worker", self.directory,
             str(8 * self.worker_count + index), target])

    def restart_nodes(self, names, signal_number=signal.SIGKILL, duration=None):
        self.cluster.send_signal(names, signal_number)
        time.sleep(duration or random.choice([0, 0.3, 1, 3]))
        if signal_number == signal.SIGSTOP:
            self.cluster.send_signal(names, signal.SIGCONT)
        else:
            self.cluster.start_nodes(names)

    def get_active(self):
        return (self.cluster.get_status() or {}).get("active_metadata_server", "mds0")

    def inject_kill(self):
        self.restart_nodes([random.choice(SERVERS + MEMBERS[:2] + [self.get_active()] * 3)],
                           random.choice([signal.SIGKILL, signal.SIGTERM]))

    def inject_pause(self):
        self.restart_nodes([random.choice(SERVERS + MEMBERS + [self.get_active()] * 3)],
                           signal.SIGSTOP, random.uniform(1, 4))

    def inject_partition(self):
        self.drop_packets(self.cluster.get_port(random.choice(SERVERS + [self.get_active()] * 2)))

    def inject_isolation(self):
        self.drop_packets(random.randrange(20000, 20006), 12)  # An etcd client or peer port.

    def inject_freeze(self):
        path = self.disks[random.choice(SERVERS + MEMBERS * 2)].path
        subprocess.run(["fsfreeze", "--freeze", path], check=True)
        time.sleep(random.uniform(1, 12))
        subprocess.run(["fsfreeze", "--unfreeze", path], check=True)

    def drop_packets(self, port, max_duration=4):
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
            f"tcp {random.choice(['sport', 'dport'])} {port} drop\n}}\n}}\n"))
        time.sleep(random.uniform(1, max_duration))
        subprocess.run(["nft", "delete", "table", "ip", "fault"], check=True)

    def inject_many(self):
        names = random.sample(SERVERS, random.randint(2, 4))
        for name in names:
            self.cluster.send_signal([name], signal.SIGKILL)
            time.sleep(random.choice([0, 0.1, 0.33, 0.6]))
        self.cluster.start_nodes(names)

    def inject_wipe(self):
        assert wait_until(self.cluster.is_healthy, 90), "the cluster stays degraded"
        names = random.sample(SERVERS, self.mirror_count - 1)
        self.cluster.send_signal(names, signal.SIGKILL)
        for name in names:
            path = f"{self.cluster.directory}/{name}/data"
            for entry in os.scandir(path):
                (shutil.rmtree if entry.is_dir() else os.unlink)(entry.path)
        time.sleep(random.choice([0, 2]))
        self.cluster.start_nodes(names)

    def cycle_power(self, names):
        self.cluster.send_signal(names, signal.SIGSTOP)
        disks = [self.disks[name] for name in names if name in self.disks]
        for disk in disks:
            disk.cut_power()
        self.cluster.send_signal(names, signal.SIGKILL)
        for disk in disks:
            disk.restore_power()
        result = self.cluster.run_cli("cluster", "up", "--dir", self.cluster.directory)
        if result.returncode:
            print("cluster up:", result.stderr, flush=True)

    def inject_blackout(self):
        self.cycle_power(SERVERS + MEMBERS + METADATA_SERVERS)

    def inject_power(self):
        self.cycle_power(random.sample(SERVERS + MEMBERS, random.randint(1, 7)))

    def inject_quorum(self):
        names = random.sample(MEMBERS, 2)
        if random.random() < 0.5:
            self.restart_nodes(names, signal.SIGSTOP, random.uniform(2, 12))
        else:
            self.cycle_power(names)

    def inject_drain(self):
        name = random.choice(SERVERS)
        self.cluster.run_cli("drain", name)
        random.choice([self.inject_kill, self.inject_pause])()
        self.cluster.run_cli("undrain", name)
        self.cluster.run_cli("rebalance")

    def inject_recall(self):
        self.cluster.run_cli("recall", "/" + random.choice(SHARED_PATHS + ["log"]))

    def inject_client(self):
        index = random.randrange(5)
        if random.random() < 0.6:
            self.workers[index].kill()
            self.workers[index].wait()
            self.start_worker(index, self.cluster.config)
        else:
            self.workers[index].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(3, 9))
            self.workers[index].send_signal(signal.SIGCONT)


def record_commands(directory, cluster):
    recorder = Recorder(directory, 1, "operator", None)
    while not os.path.exists(f"{directory}/stop"):
        with recorder.record_call("quota", limit=QUOTA_BYTES) as result:
            output = cluster.run_cli("quota", "show", "--directory", "/limited", "--json").stdout
            result["used"] = json.loads(output)["quotas"][0]["used_bytes"] if output else 0
        with recorder.record_call("fence") as result:
            run = cluster.run_cli("bench", "recall", "--clients", 2, "--file-size", "4M",
                                  timeout=40)
            result.update(accepted="ticket: accepted" in run.stdout + run.stderr,
                          status=run.returncode, output=run.stdout + run.stderr)
        time.sleep(1)


def record_history(directory):
    seed, seconds, mirror_count = map(int, sys.argv[1:4])
    random.seed(seed)
    cluster = Cluster(directory, "--data-servers", len(SERVERS), "--mirrors", mirror_count,
                      "--lease", "5s", "--repair-delay", "2s", "--move-delay", "1s",
                      "--stripe-unit", "256K", "--snapshot-entries", 500, "--io-threads", 1)
    disks = {}
    if sys.argv[4] != "none":
        cluster.require_cli("cluster", "down", "--dir", cluster.directory)
        for name in SERVERS + MEMBERS:
            disks[name] = LoopDisk(f"{cluster.directory}/{name}/data",
                                   (600 if name in MEMBERS else 320) * MIB, sys.argv[4])
        for name in MEMBERS:
            cluster.require_cli("etcd", "init", "--config",
                                f"{cluster.directory}/{name}/config.toml")
        cluster.require_cli("cluster", "up", "--dir", cluster.directory)
    mounts = [cluster.start_mount()[0] for _ in range(2)]
    for path in SHARED_PATHS + ["log"]:
        open(f"{mounts[0]}/{path}", "w").close()
    os.mkdir(f"{mounts[0]}/limited")
    cluster.require_cli("quota", "set", "--directory", "/limited", "--bytes", QUOTA_BYTES)
    faults, fault_count = Faults(directory, cluster, mirror_count, disks), 0
    for index, target in enumerate([cluster.config] * 5 + mounts + mounts[:1]):
        faults.start_worker(index, target)
    threading.Thread(target=record_commands, args=(directory, cluster), daemon=True).start()
    deadline = time.monotonic() + seconds
    with open(f"{directory}/faults.txt", "w", buffering=1) as log:
        while time.monotonic() < deadline:
            time.sleep(random.uniform(0.5, 3))
            name = random.choice(sys.argv[5].split(","))
            print(time.monotonic(), time.strftime("%T"), name, file=log)
            getattr(faults, "inject_" + name)()
            fault_count += 1
    time.sleep(5)
    open(f"{directory}/stop", "w").close()
    statuses = [worker.wait(150) for worker in faults.workers.values()]
    is_healthy = wait_until(cluster.is_healthy, 60)
    Recorder(directory, 2, "final", Library(cluster.config)).run_final_reads()
    fsck_status = cluster.run_cli("fsck").returncode
    count = report_history(directory)
    return (not count and is_healthy and not fsck_status and not any(statuses), "no violation",
            f"{count} violations after {fault_count} faults; is_healthy {is_healthy}, "
            f"fsck {fsck_status}, worker statuses {statuses}")


if sys.argv[1] == "worker":
    run_worker(sys.argv[2], int(sys.argv[3]), sys.argv[4])
else:
    run_check(record_history, int(sys.argv[2]) + 400)

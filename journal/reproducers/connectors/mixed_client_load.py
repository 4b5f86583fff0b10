"""Library threads and mounts append, increment a locked counter and rotate a file, with
compression, during faults.
Checks that acknowledged appends are at their offsets, that the log has no gap, that no two
acknowledged increments have one value,
and that no read mixes versions. --control injects no fault. Options: --seconds, --seed; --evict
also evicts each library client twice a second.
"""
import array
import collections
import ctypes
import fcntl
import json
import os
import random
import signal
import struct
import subprocess
import sys
import threading
import time

from client_support import IS_CONTROL, get_option, run_reproducer, start_cluster
from harness import BINARY, Library, run_command

COUNTER_SIZE, ZERO = 200_000, ctypes.c_uint64(0)


def make_record(value, size):
    return (
        struct.pack("qq", value, size) + array.array("q", range(value, value + size // 8)).tobytes()
    )[:size]


def parse_record(data):
    value, size = struct.unpack_from("qq", data)
    assert 16 <= size <= len(data) and data[:size] == make_record(
        value, size
    ), f"invalid record {value} of {size} bytes"
    return value, size


class LibraryClient(Library):
    def append_bytes(self, handle, data):
        offset = ctypes.c_uint64()
        self.call_function("append", handle, data, ctypes.c_size_t(len(data)), ctypes.byref(offset))
        return offset.value

    def lock_file(self, handle):
        self.call_function("lock_range", handle, ZERO, ZERO, 2)

    def unlock_file(self, handle):
        self.call_function("unlock_range", handle, ZERO, ZERO)

    def rename_file(self, source, target):
        self.call_function("rename", self.client, source.encode(), target.encode())


class MountClient:
    def open_file(self, path, flags=os.O_RDWR | os.O_CREAT):
        return os.open(path, flags | (os.O_APPEND if path == "z/log" else 0))

    def append_bytes(self, handle, data):
        assert os.write(handle, data) == len(data)

    def write_bytes(self, handle, data, offset):
        assert os.pwrite(handle, data, offset) == len(data)

    def lock_file(self, handle):
        fcntl.lockf(handle, fcntl.LOCK_EX)

    def unlock_file(self, handle):
        fcntl.lockf(handle, fcntl.LOCK_UN)

    read_bytes, sync_file, close_file, rename_file = os.pread, os.fsync, os.close, os.rename


def run_worker(client, deadline, shared_logs):
    def log_event(*event):
        os.write(1, json.dumps(event).encode() + b"\n")

    while time.monotonic() < deadline:
        operation, handle = random.choice(["append", "increment", "rotate", "read"]), None
        try:
            if operation == "append":
                if shared_logs[-1] is None:
                    shared_logs.append(client.open_file("z/log"))
                log, value = shared_logs[-1], random.getrandbits(60)
                try:
                    offset = client.append_bytes(
                        log, make_record(value, random.choice([17, 700, 9001, 90001]))
                    )
                    client.sync_file(log)
                except OSError:
                    shared_logs.append(None)  # Other threads may still use the failed handle.
                    raise
                log_event("append", value, offset)
            elif operation == "increment":
                handle = client.open_file("z/counter")
                client.lock_file(handle)
                value = parse_record(client.read_bytes(handle, COUNTER_SIZE, 0))[0] + 1
                record = make_record(value, COUNTER_SIZE)
                client.write_bytes(handle, record, 0)
                client.unlock_file(handle)
                log_event("increment", value, time.monotonic())
            elif operation == "rotate":
                path = f"z/state{threading.get_native_id()}"
                handle = client.open_file(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
                client.write_bytes(
                    handle,
                    make_record(random.getrandbits(60), random.randrange(16, COUNTER_SIZE)),
                    0,
                )
                client.sync_file(handle)
                client.rename_file(path, "z/state")
                log_event("rotate")
            else:
                path, start_time = random.choice(["z/state", "z/counter"]), time.monotonic()
                handle = client.open_file(path, os.O_RDONLY)
                log_event(
                    path, parse_record(client.read_bytes(handle, COUNTER_SIZE, 0))[0], start_time
                )
        except OSError as error:
            log_event("error", error.errno)
        except (AssertionError, struct.error) as error:
            log_event("violation", operation, str(error))
        try:
            if handle is not None:
                client.close_file(handle)
        except OSError:
            pass
        time.sleep(0.01)


def check_promise(stack, directory):
    cluster = start_cluster(
        stack, directory, "--lease", "3s", data_server_count=5, metadata_server_count=2
    )
    assert (
        cluster.run_cli(
            "mkdir", "--compression", "always", "--stripe-unit", "20000", "/z"
        ).returncode
        == 0
    )
    library, generator = Library(cluster.config), random.Random(get_option("seed", 1))
    for path in ("z/counter", "z/state"):
        handle = library.open_file(path)
        library.write_bytes(handle, make_record(0, COUNTER_SIZE), 0)
        library.close_file(handle)
    mounts = [cluster.mount_directory(f"{directory}/mount{index}") for index in range(2)]
    deadline, history = time.monotonic() + get_option("seconds", 120), open(
        f"{directory}/history", "a+"
    )
    workers = [
        subprocess.Popen(
            [sys.executable, __file__, "worker", target, str(deadline), *sys.argv[1:]],
            stdout=history,
        )
        for target in [cluster.config] * 3 + [path for path, _ in cluster.mounts] * 2
    ]
    for worker in workers:
        stack.callback(worker.kill)
    fault_count = 0
    while not IS_CONTROL and time.monotonic() < deadline - 8:
        node, fault = generator.choice(
            cluster.list_nodes("ds") + cluster.list_nodes("mds") * 2
        ), generator.randrange(3)
        if fault == 0:
            cluster.kill_node(node)
            time.sleep(generator.uniform(0, 3))
            cluster.start_node(node)
        elif (
            pid := cluster.get_pid(node)
            if fault == 1
            else generator.choice(workers[:3] + mounts).pid
        ):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(generator.uniform(1, 5))
            os.kill(pid, signal.SIGCONT)
        fault_count += 1
        time.sleep(2)
    exit_statuses = [worker.wait(200) for worker in workers]
    if any(exit_statuses):
        return False, "exit status 0 of each worker", exit_statuses
    history.seek(0)
    events = collections.defaultdict(list)
    for kind, *fields in map(json.loads, history):
        events[kind].append(fields)
    violations, offsets, offset, log = (
        events["violation"],
        {},
        0,
        library.open_file("z/log", os.O_RDONLY),
    )
    cluster.run_cli("accept-loss", "/z/log")
    while data := library.read_bytes(log, 90001, offset):
        try:
            value, size = parse_record(data)
            assert offsets.setdefault(value, offset) == offset, "duplicate record"
        except AssertionError as error:
            violations.append(["log", offset, str(error)])
            break
        offset += size
    violations += [
        ["append", value]
        for value, offset in events["append"]
        if value not in offsets or offset not in (None, offsets[value])
    ]
    violations += [
        ["increment", value]
        for value, count in collections.Counter(value for value, _ in events["increment"]).items()
        if count > 1
    ]
    commit_times = dict(events["increment"])
    violations += [
        ["stale read", value]
        for value, start_time in events["z/counter"]
        if commit_times.get(value + 1, start_time) < start_time
    ]
    print(
        fault_count,
        "faults",
        {kind: len(items) for kind, items in events.items()},
        collections.Counter(item[0] for item in events["error"]),
    )
    return not violations, "no violation", violations[:5]


if sys.argv[1:2] == ["worker"]:
    if os.path.isdir(sys.argv[2]):
        os.chdir(sys.argv[2])
        run_worker(MountClient(), float(sys.argv[3]), [None])
    else:
        arguments = (LibraryClient(sys.argv[2]), float(sys.argv[3]), [None])
        for _ in range(3):
            threading.Thread(target=run_worker, args=arguments).start()
        while "--evict" in sys.argv and time.monotonic() < arguments[1]:
            time.sleep(random.random())
            run_command(
                BINARY,
                "evict",
                "--config",
                sys.argv[2],
                arguments[0].library.leasefs_get_client_id(arguments[0].client),
            )
else:
    run_reproducer(check_promise)

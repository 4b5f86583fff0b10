"""library_load.py SECONDS none|servers|all: three threaded programs use the C library under faults.

Checks a counter under locks that end with `close`, sizes from `stat`, `fstat` and listings,
saved appends, and files that are renamed before their `close`.
"""
import collections
import os
import random
import struct
import sys
import threading
import time

from fault_schedule import inject_client_fault, inject_server_fault
from library_support import (call_library, connect_client, get_size, list_sizes, read_bytes,
                             start_cluster, use_file, write_bytes, ctypes)

SECONDS, MODE = float(sys.argv[1]), sys.argv[2]
counts = collections.Counter()
floors = collections.Counter()
floor_mutex = threading.Lock()
saved_appends = []


def raise_floor(name, value):
    with floor_mutex:
        floors[name] = max(floors[name], value)


def increment_counter(client):
    floor = floors["counter"]
    with use_file(client, "/counter") as file:
        call_library("lock_range", file, 0, 0, 2)
        with use_file(client, "/counter", os.O_RDONLY) as reader:
            value = int(read_bytes(random.choice([file, reader]), 20) or 0)
        assert value >= floor, f"counter {value} is below {floor}"
        write_bytes(file, b"%020d" % (value + 1), 0)
    raise_floor("counter", value + 1)
    with open(sys.argv[3] + ".values", "a") as log:
        log.write(f"{value + 1}\n")


def append_records(client):
    records = []
    with use_file(client, "/log") as file:
        for _ in range(random.randint(1, 8)):
            data, offset = os.urandom(random.choice([9, 700, 5000])), ctypes.c_uint64()
            call_library("append", file, data, len(data), ctypes.byref(offset))
            records.append((offset.value, data))
            time.sleep(random.random() / 100)
    saved_appends.extend(records)
    raise_floor("size", records[-1][0] + len(records[-1][1]))


def check_sizes(client):
    floor = floors["size"]
    with use_file(client, "/log", os.O_RDONLY | os.O_CREAT) as file:
        for _ in range(5):
            size = get_size("fstat", file)
            assert size >= floor, f"fstat gives {size} after {floor}"
            raise_floor("size", floor := size)
            path_floor = floors["size"]
            size = (get_size("stat", client, "/log") if random.random() < 0.5
                    else list_sizes(client, "/")["log"])
            assert size >= path_floor, f"stat gives {size} after {path_floor}"
            raise_floor("size", size)


def publish_file(client):
    path, part_count = f"/part-{os.getpid()}", random.randint(1, 12)
    part = struct.pack("QQ", part_count, random.getrandbits(64)) * 4000
    with use_file(client, path, os.O_RDWR | os.O_CREAT | os.O_TRUNC) as first, \
            use_file(client, path) as second:
        for index in random.sample(range(part_count), part_count):
            write_bytes(random.choice([first, second]), part, index * len(part))
        time.sleep(random.random() / 5)
        unique_path = f"{path}-{random.getrandbits(64)}"
        call_library("link", client, path, unique_path)
        call_library("unlink", client, path)
        call_library("rename", client, unique_path, "/state")


def check_published_file(client):
    with use_file(client, "/state", os.O_RDONLY) as file:
        data = read_bytes(file, 1 << 20)
    part_count = int.from_bytes(data[:8], "little")
    assert data == b"initial" or (part_count and data == data[:16] * 4000 * part_count), (
        f"/state has {len(data)} bytes and {part_count=}")


def repeat_operation(operation, client, deadline):
    while time.monotonic() < deadline:
        try:
            operation(client)
            counts[operation.__name__] += 1
        except (OSError, AssertionError) as error:
            if isinstance(error, AssertionError) or MODE != "all":
                counts["violation"] += 1
                if counts["violation"] < 10:
                    print(time.strftime("%T"), "VIOLATION", operation.__name__, error, flush=True)
            else:
                counts[f"errno {error.errno}"] += 1
        time.sleep(0.01)


def run_worker():
    client = connect_client(sys.argv[3])
    deadline = time.monotonic() + SECONDS
    threads = [threading.Thread(target=repeat_operation, args=(operation, client, deadline))
               for operation in [increment_counter, increment_counter, append_records,
                                 append_records, check_sizes, publish_file, check_published_file]]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    with use_file(client, "/log", os.O_RDONLY) as file:
        content = read_bytes(file, get_size("fstat", file))
    counts["violation"] += sum(content[offset:offset + len(data)] != data
                               for offset, data in saved_appends)
    print(dict(counts), flush=True)
    return counts["violation"] > 0


def run_load():
    options = {"lease": "4s"} if MODE == "all" else {}
    with start_cluster(is_partitionable=True, **options) as cluster:
        cluster.start_client().write_file("/state", b"initial")
        config_path = cluster.write_client_config(
            operation_timeout="2s" if MODE == "all" else "120s")
        workers = [cluster.start_process(
            [sys.executable, __file__, SECONDS, MODE, config_path, "--worker"], f"worker{index}",
            stdout=None, stderr=None) for index in range(3)]
        deadline = time.monotonic() + SECONDS - 20
        while MODE != "none" and time.monotonic() < deadline:
            time.sleep(random.uniform(0.5, 2))
            index = random.randrange(3)
            if MODE == "all" and random.random() < 0.6:
                fault = inject_client_fault(cluster, f"worker{index}", workers[index].pid, 6)
            else:
                fault = inject_server_fault(cluster, 5)
                cluster.wait_until_healthy()
            print(time.strftime("%T"), "fault", fault, flush=True)
        statuses = [worker.wait(SECONDS + 60) for worker in workers]
        with open(f"{config_path}.values") as log:
            values = log.read().split()
        print(f"{statuses=}, {len(values)} increments, {len(set(values))} distinct")
        return any(statuses) or len(values) != len(set(values))


sys.exit(run_worker() if "--worker" in sys.argv else run_load())

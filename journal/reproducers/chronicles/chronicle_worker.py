"""Appends, truncates and reads, and logs each call: LOCATION WORKER_ID OUTPUT_DIRECTORY [PATH...].

Files named `empty` are truncated only to 0. `shrink` has one truncating thread, which truncates to
the start of a record. `grow` is truncated to 0 and extended. With PATHs, it only reads those once.

CHRONICLE_FLAW makes the harness wrong on purpose: `split_read` logs two reads as one, and
`stale_size` lets every thread truncate `shrink`, so that a truncate can extend it.
"""
import concurrent.futures
import contextlib
import ctypes
import errno
import itertools
import json
import os
import random
import sys
import time
from collections.abc import Iterator
from typing import Any

from chronicle_support import CELL_SIZE, decode_runs, encode_record
from histories_support import U64, LibraryInterface, create_interface

MAX_READ_SIZE = 140_000 * CELL_SIZE  # Below 256 pages, at which the kernel splits a call.
FILE_SECONDS = 4
THREAD_COUNT = 2
FLAW = os.environ.get("CHRONICLE_FLAW")


class Worker:
    def __init__(self, location: str, worker_id: int, directory: str) -> None:
        self.client, self.location = create_interface(location), location
        self.is_library = isinstance(self.client, LibraryInterface)
        self.worker_id, self.directory = worker_id, directory
        self.ids = itertools.count(worker_id << 20)
        self.log = os.open(f"{directory}/{worker_id}.chronicle",
                           os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.failed_shrink_paths: set[str] = set()

    @contextlib.contextmanager
    def record_call(self, kind: str, context: dict[str, Any],
                    **fields: Any) -> Iterator[dict[str, Any]]:
        call = {"id": next(self.ids), "kind": kind, "is_library": self.is_library, **context,
                **fields, "start": time.monotonic()}
        if kind in ("append", "truncate", "extend"):
            os.write(self.log, json.dumps(call).encode() + b"\n")
        try:
            yield call
        except OSError as error:
            call["error"] = f"{errno.errorcode[error.errno]}: {error.strerror}"
            raise
        finally:
            call.setdefault("end", time.monotonic())
            os.write(self.log, json.dumps(call).encode() + b"\n")

    def read_runs(self, handle: Any, context: dict[str, Any], offset: int,
                  size: int) -> list[list[int]]:
        with self.record_call("read", context, offset=offset, size=size) as call:
            data = self.client.read_bytes(handle, size, offset)
            if FLAW == "split_read" and 0 < len(data) < size:
                data += self.client.read_bytes(handle, size - len(data), offset + len(data))
            call.update(end=time.monotonic(), runs=decode_runs(data, offset))
        return call["runs"]

    def append_record(self, handle: Any, context: dict[str, Any], size: int, flags: int) -> None:
        with self.record_call("append", context, size=size) as call:
            data, offset = encode_record(call["id"], size), U64()
            if self.is_library:
                self.client.call_function("append", handle, data, U64(size), ctypes.byref(offset))
                call["offset"] = offset.value
            elif flags & os.O_APPEND:
                call["size"] = os.write(handle, data)
            else:
                call["size"] = os.pwritev(handle, [data], 0, os.RWF_APPEND)

    def resize_file(self, handle: Any, context: dict[str, Any], generator: random.Random,
                    may_shrink: bool) -> None:
        path, size = context["path"], 0
        if "shrink" in path:
            if not may_shrink or path in self.failed_shrink_paths:
                return
            self.failed_shrink_paths.add(path)  # A failed truncate may take effect later.
            reader = self.client.open_file(path, os.O_RDONLY)
            try:
                runs = self.read_runs(reader, context | {"is_writable": False}, 0, MAX_READ_SIZE)
            finally:
                self.client.close_file(reader)
            size = generator.choice(runs or [[0, 0]])[1]
        if "grow" in path and generator.random() < 0.6:
            size = generator.randint(1, generator.choice([100, 30_000])) * CELL_SIZE
            with self.record_call("extend", context, size=size):
                if self.is_library:
                    self.client.call_function("extend_file", handle, U64(size))
                else:
                    os.posix_fallocate(handle, 0, size)
            return
        method = generator.choice(["handle", "path"] + ["open"] * (size == 0))
        with self.record_call("truncate", context, size=size, method=method):
            if method == "handle":
                self.client.truncate_file(handle, size)
            elif method == "path":
                self.client.truncate_path(path, size)
            else:
                self.client.close_file(self.client.open_file(path, os.O_WRONLY | os.O_TRUNC))
        self.failed_shrink_paths.discard(path)

    def use_file(self, generator: random.Random, may_shrink: bool) -> None:
        """Opens a file, makes up to 40 calls and closes it."""
        period = int(time.monotonic() / FILE_SECONDS)
        settings = random.Random(period)
        kinds = settings.sample(["empty", "shrink", "grow"], settings.randint(1, 3))
        path = f"/c/{generator.choice(kinds)}.{period}.{generator.randrange(1 + period % 2 * 2)}"
        max_cell_count, delay = settings.choice([5, 600, 12_000]), settings.choice([0, 0, 0.01])
        flags = generator.choice([os.O_RDONLY, os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND,
                                  os.O_WRONLY | os.O_APPEND])
        context = {"path": path, "handle": next(self.ids), "is_writable": flags != os.O_RDONLY}
        actions = ["read", "read", "range", "scan", "stat"] * (not flags & os.O_WRONLY)
        if flags != os.O_RDONLY:
            actions += ["append"] * 6 + ["sync"] + ["resize"] * settings.choice([1, 3])
        with self.record_call("open", context):
            handle = self.client.open_file(path, flags | os.O_CREAT)
        pool = concurrent.futures.ThreadPoolExecutor(1)  # Resizes beside the handle's other calls.
        try:
            for _ in range(generator.choice([1, 1, 3, 10, 40])):
                action = generator.choice(actions)
                size = generator.randint(1, max_cell_count) * CELL_SIZE
                if action == "append":
                    self.append_record(handle, context, size, flags)
                elif action == "read":
                    self.read_runs(handle, context, 0, MAX_READ_SIZE)
                elif action == "range":
                    self.read_runs(handle, context, size * generator.randrange(4), size)
                elif action == "scan":
                    size = CELL_SIZE * (size // 30 + 1)
                    for offset in range(0, 20 * size, size):
                        if not self.read_runs(handle, context, offset, size):
                            break
                elif action == "stat":
                    with self.record_call("stat", context) as call:
                        call["size"] = self.client.get_size(path)
                elif action == "sync":
                    with self.record_call("sync", context):
                        self.client.sync_file(handle)
                elif "shrink" in path or generator.random() < 0.5:
                    self.resize_file(handle, context, generator, may_shrink)
                else:
                    pool.submit(self.resize_file, handle, context, generator, False)
                time.sleep(delay * generator.random())
        finally:
            pool.shutdown()
            with self.record_call("close", context):
                self.client.close_file(handle)

    def run_thread(self, index: int) -> None:
        generator = random.Random(f"{self.directory}.{self.worker_id}.{index}")
        while not os.path.exists(f"{self.directory}/stop"):
            try:
                self.use_file(generator, (self.worker_id, index) == (1, 0) or FLAW == "stale_size")
            except OSError:
                time.sleep(0.1)

    def read_files(self, paths: list[str]) -> None:
        for path in paths:
            handle = self.client.open_file(path, os.O_RDONLY)
            self.read_runs(handle, {"path": path, "handle": 0, "is_writable": False}, 0,
                           (self.client.get_size(path) // CELL_SIZE + 1) * CELL_SIZE)
            self.client.close_file(handle)


if __name__ == "__main__":
    worker = Worker(sys.argv[1], int(sys.argv[2]), sys.argv[3])
    if sys.argv[4:]:
        worker.read_files(sys.argv[4:])
    else:
        with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as threads:
            list(threads.map(worker.run_thread, range(THREAD_COUNT)))

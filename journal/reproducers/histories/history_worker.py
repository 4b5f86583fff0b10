"""One client process of history_recorder.py: LOCATION WORKER_ID LOG_DIRECTORY [PATH...].

With paths, it only reads those files. Each cell names the write call that produced it.
"""
import contextlib
import errno
import hashlib
import itertools
import json
import os
import random
import struct
import sys
import time

from histories_support import create_interface

CELL_SIZE = 5003
CELL_COUNT = 96
FILE_PERIOD = 15  # Seconds after which the workers move to new files.


def encode_cell(write_id, index):
    header = struct.pack("<QI", write_id, index)
    if write_id % 2:
        return (header * 417)[:CELL_SIZE]
    return header + hashlib.shake_128(header).digest(CELL_SIZE - 12)


def encode_cells(write_id, count):
    return b"".join(encode_cell(write_id, index) for index in range(count))


def decode_cells(data):
    """Returns runs of [write_id, first_index, count]; id 0 is a hole and -1 is invalid content."""
    runs = []
    for offset in range(0, len(data), CELL_SIZE):
        cell = data[offset:offset + CELL_SIZE]
        write_id, index = struct.unpack_from("<QI", cell.ljust(12))
        if cell != (encode_cell(write_id, index) if write_id else bytes(CELL_SIZE)):
            write_id = -1
        if runs and runs[-1][0] == write_id and (write_id <= 0 or sum(runs[-1][1:]) == index):
            runs[-1][2] += 1
        else:
            runs.append([write_id, index, 1])
    return runs


class Worker:
    def __init__(self, location, worker_id, log_directory):
        self.interface = create_interface(location)
        self.ids = itertools.count(worker_id * 10_000_000 + 1)
        self.log = open(f"{log_directory}/{worker_id}.jsonl", "w", buffering=1)
        self.random = random.Random(worker_id)
        self.client = f"library{worker_id}" if location.endswith(".toml") else location[-6:]

    @contextlib.contextmanager
    def record_call(self, kind, **fields):
        call = {"id": next(self.ids), "kind": kind, "client": self.client, **fields}
        self.log.write(json.dumps({**call, "start": time.monotonic()}) + "\n")
        result = {"id": call["id"]}
        try:
            yield result
            result["outcome"] = "ok"
        except OSError as error:
            result.update(outcome=errno.errorcode.get(error.errno), message=error.strerror)
            raise
        finally:
            self.log.write(json.dumps({"end": time.monotonic(), **result}) + "\n")

    @contextlib.contextmanager
    def open_file(self, path, flags):
        fields = {"size": 0} if flags & os.O_TRUNC else {}
        with self.record_call("truncate" if fields else "open", path=path, **fields) as result:
            handle = self.interface.open_file(path, flags)
        label = {"path": path, "handle": result["id"], "is_writable": bool(flags & 3)}
        try:
            yield handle, label
        finally:
            with self.record_call("close", **label):
                self.interface.close_file(handle)

    def read_cells(self, handle, label, offset=0, count=CELL_COUNT, **fields):
        with self.record_call("read", offset=offset, count=count, **label, **fields) as result:
            data = self.interface.read_bytes(handle, count * CELL_SIZE, offset * CELL_SIZE)
            result.update(end=time.monotonic(), runs=decode_cells(data))

    def run_call(self, kind, handle, label):
        offset = self.random.randrange(CELL_COUNT)
        count = self.random.randint(1, min(CELL_COUNT - offset, self.random.choice([2, 60])))
        if kind == "read":
            return self.read_cells(handle, label, *self.random.choice([(), (offset, count)]))
        fields = {"write": {"offset": offset, "count": count}, "append": {"count": 1 + count % 2},
                  "truncate": {"size": offset}}.get(kind, {})
        with self.record_call(kind, **label, **fields) as result:
            if kind == "write":
                data = encode_cells(result["id"], count)
                assert self.interface.write_bytes(handle, data, offset * CELL_SIZE) == len(data)
            elif kind == "append":
                data = encode_cells(result["id"], fields["count"])
                assert self.interface.append_bytes(handle, data) == len(data)
            elif kind == "truncate":
                self.interface.truncate_file(handle, offset * CELL_SIZE)
            elif kind == "stat":
                result["size"] = self.interface.get_size(label["path"]) / CELL_SIZE
            elif kind == "shared_lock":
                self.interface.lock_file(handle, True)
            else:
                getattr(self.interface, f"{kind}_file")(handle)

    def run_session(self):
        kind = self.random.choice(["shared", "shared", "resized", "log", "locked", "rotated",
                                   "rare", "reader", "reader"])
        period = int(time.monotonic() / FILE_PERIOD)
        rare_name = f"rare{self.random.randrange(3)}"
        path = f"/d/{rare_name if kind == 'rare' else kind}.{period}"
        flags = os.O_RDWR | os.O_CREAT
        kinds = ["write"] * 5 + ["read", "read", "sync", "stat"]
        if kind == "rotated":
            return self.rotate_file(path)
        if kind == "reader":
            name = self.random.choice(["shared", "resized", "log", "locked", rare_name])
            path = f"/d/{name}.{period - self.random.choice([0, 0, 0, 1, 2, 4])}"
            flags, kinds = os.O_RDONLY, ["read", "read", "stat"]
        elif kind == "log":
            flags, kinds = flags | os.O_APPEND, ["append", "append", "sync", "stat"]
        elif kind in ("resized", "rare"):
            kinds += ["truncate"]
            flags |= self.random.choice([0, 0, os.O_TRUNC])
        kinds = self.random.choices(kinds, k=self.random.randint(1, 14))
        if kind == "locked":
            kinds = ["lock", "read", *kinds[:3], "unlock", "shared_lock", "read", "unlock"]
        delay = self.random.choice([0.002, 0.01, 0.05, 0.1])
        with self.open_file(path, flags) as (handle, label):
            for call_kind in kinds:
                with contextlib.suppress(*[OSError] * (kind != "locked")):
                    self.run_call(call_kind, handle, label)
                time.sleep(self.random.random() * delay)

    def rotate_file(self, path):
        start = time.monotonic()
        if self.random.random() < 0.5:
            with self.open_file(path, os.O_RDONLY) as (handle, label):
                time.sleep(self.random.random() * 0.5)
                return self.read_cells(handle, label, open_time=start)
        write_id = next(self.ids)
        with self.open_file(f"/d/temporary.{write_id}",
                            os.O_WRONLY | os.O_CREAT | os.O_EXCL) as (handle, label):
            with self.record_call("fill", **label):
                self.interface.write_bytes(handle, encode_cells(write_id, CELL_COUNT), 0)
        with self.record_call("rename", id=write_id, path=path, offset=0, count=CELL_COUNT):
            self.interface.rename_file(label["path"], path)


def main():
    location, worker_id, log_directory, *paths = sys.argv[1:]
    worker = Worker(location, int(worker_id), log_directory)
    for path in paths:
        with contextlib.suppress(OSError), worker.open_file(path, os.O_RDONLY) as (handle, label):
            worker.read_cells(handle, label, 0, 4000, is_final=True)
    while not paths and not os.path.exists(f"{log_directory}/stop"):
        try:
            worker.run_session()
        except OSError:
            time.sleep(0.05)


if __name__ == "__main__":
    main()

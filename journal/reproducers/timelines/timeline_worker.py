"""Makes one call at a time on five clients: SEED LOG_DIRECTORY CONFIG_PATH MOUNT_PATH..."""
import contextlib
import ctypes
import errno
import fcntl
import itertools
import json
import os
import random
import struct
import sys
import time
import zlib

from histories_support import U64, LibraryInterface, create_interface
from timeline_checker import generate_bytes

CHANGE_KINDS = ["write"] * 6 + ["rows", "append", "append", "truncate", "truncate_path", "extend",
                                "layout", "sync", "copy", "lock", "lock"]
OBSERVATION_KINDS = ["read"] * 4 + ["scan", "stat", "seek", "reopen"]


def make_vector(offsets, buffers):
    return (U64 * (3 * len(buffers)))(*(
        value for offset, buffer in zip(offsets, buffers)
        for value in (offset, ctypes.addressof(buffer), len(buffer))))


def execute_call(client, handle, path, kind, pieces=(), seed=0, offset=0, size=0, mode=0):
    is_library = isinstance(client, LibraryInterface)
    offsets = [piece[0] for piece in pieces]
    if kind == "write":
        data = [generate_bytes(seed + index, piece[1]) for index, piece in enumerate(pieces)]
        if not is_library:
            return sum(os.pwrite(handle, *piece) for piece in zip(data, offsets))
        buffers = [ctypes.create_string_buffer(part, len(part)) for part in data]
        return client.call_function("pwritev", handle, make_vector(offsets, buffers),
                                    U64(len(buffers)))
    if kind == "read":
        if is_library:
            buffers = [ctypes.create_string_buffer(piece[1]) for piece in pieces]
            count = client.call_function("preadv", handle, make_vector(offsets, buffers),
                                         U64(len(buffers)))
            data = b"".join(buffer.raw for buffer in buffers)[:count]
        else:
            data = b"".join(os.pread(handle, length, start) for start, length in pieces)
        return [len(data), zlib.crc32(data)]
    if kind == "append":
        data, position = generate_bytes(seed, size), U64()
        if is_library:
            client.call_function("append", handle, data, U64(size), ctypes.byref(position))
            return position.value
        assert os.pwritev(handle, [data], 0, os.RWF_APPEND) == size
    elif kind == "stat":
        return client.get_size(path) if is_library else os.fstat(handle).st_size
    elif kind == "seek":
        return os.lseek(handle, offset, os.SEEK_DATA)
    elif kind == "copy":
        os.fstat(handle)  # Refreshes the kernel's cached size; see docs/posix.md.
        return os.copy_file_range(handle, handle, size, offset, offset + size)
    elif kind == "truncate":
        client.truncate_file(handle, offset)
    elif kind == "truncate_path":
        client.truncate_path(path, offset)
    elif kind == "extend" and is_library:
        client.call_function("extend_file", handle, U64(offset))
    elif kind == "extend":
        os.posix_fallocate(handle, offset - 1, 1)
    elif kind == "layout" and mode:
        client.call_function("acquire_layout", handle, U64(offset), U64(size), mode)
    elif kind == "layout":
        client.call_function("return_layout", handle, U64(offset), U64(size))
    elif kind == "lock" and not is_library:
        lock_type = [fcntl.F_UNLCK, fcntl.F_RDLCK, fcntl.F_WRLCK][mode]
        fcntl.fcntl(handle, fcntl.F_OFD_SETLK, struct.pack("hhqqq", lock_type, 0, offset, size, 0))
    elif kind == "lock" and mode:
        client.call_function("try_lock_range", handle, U64(offset), U64(size), mode)
    elif kind == "lock":
        client.call_function("unlock_range", handle, U64(offset), U64(size))
    elif kind == "unlink":
        client.remove_file(path)
    else:
        getattr(client, f"{kind}_file")(handle)


class Timeline:
    """The calls on one file."""

    def __init__(self, clients, generator, name, log):
        self.clients, self.generator, self.log = clients, generator, log
        self.path, self.is_linked = f"/timeline.{name}", True
        self.base = generator.choice([0, 0, 0, (1 << 32) - 70_000, 1 << 45])
        self.span = generator.choice([3000, 300_000, 300_000, 3_000_000])
        self.handles, self.dirty_indexes = {}, set()

    def record_call(self, index, kind, **arguments):
        client, handle, _ = self.handles.pop(index) if kind == "close" else self.handles[index]
        call = {"kind": kind, "handle": index, "client": self.clients.index(client),
                "start": time.monotonic(), **arguments}
        try:
            call["result"] = execute_call(client, handle, self.path, kind, **arguments)
        except OSError as error:
            call["result"] = errno.errorcode[error.errno]
            if (kind, call["result"]) not in (("lock", "EAGAIN"), ("seek", "ENXIO")):
                call["error"] = str(error)
                raise
        finally:
            print(json.dumps({**call, "end": time.monotonic()}), file=self.log)
        if kind in ("write", "append", "copy"):
            self.dirty_indexes.add(index)
        elif kind in ("sync", "close"):
            self.dirty_indexes.discard(index)

    def open_handle(self, index):
        client = self.generator.choice(self.clients)
        is_writable = index == 0 or self.generator.random() < 0.55
        flags = os.O_RDWR if is_writable else os.O_RDONLY
        self.handles[index] = client, client.open_file(self.path, flags), is_writable
        print(json.dumps({"kind": "open", "handle": index, "client": self.clients.index(client),
                          "is_writable": is_writable, "result": None}), file=self.log)

    def run_step(self):
        generator = self.generator
        index = generator.choice([*self.handles])
        client, _, is_writable = self.handles[index]
        kind = generator.choice(OBSERVATION_KINDS + CHANGE_KINDS * is_writable)
        if kind in (("seek", "copy") if isinstance(client, LibraryInterface) else ("layout",)) or (
                kind in ("reopen", "stat", "truncate_path") and not self.is_linked):
            return
        alignment = generator.choice([1, 1, 4096, 65536])
        offset = self.base + generator.randrange(self.span) // alignment * alignment
        size = generator.randint(1, generator.choice([10, self.span // 60, self.span // 4]))
        length = size % 9000 + 1
        stride = length * generator.choice([1, 1, 2, 3])
        rows = [(offset + row * stride, length) for row in range(generator.randint(2, 30))]
        seed = generator.getrandbits(30)
        # Commits the writes that the observation need not see, so that its result is unique.
        if kind == "stat" or (kind in ("read", "scan", "seek") and not is_writable) or (
                kind in ("copy", "seek")):
            for other in sorted(self.dirty_indexes):
                if self.handles[other][0] is not client:
                    self.record_call(other, "sync")
        if kind in ("write", "read"):
            pieces = generator.choice([[(offset, size)], rows, rows + [(offset, size)]
                                       if kind == "write" else [(self.base, 2 * self.span)]])
            self.record_call(index, kind, pieces=pieces, seed=seed)
        elif kind in ("rows", "scan"):
            for row in rows:
                self.record_call(index, "write" if kind == "rows" else "read", pieces=[row],
                                 seed=seed)
                if generator.random() < 0.1:
                    self.record_call(0, "write", pieces=[generator.choice(rows)], seed=seed + 1)
                    if kind == "scan":
                        self.record_call(0, "sync")
        elif kind == "reopen":
            self.record_call(index, "close")
            self.open_handle(index)
        else:
            self.record_call(index, kind, offset=offset + (kind == "extend"), size=size, seed=seed,
                             mode=generator.randrange(3 if kind == "lock" else 4))

    def run_calls(self):
        generator, client, handle = self.generator, self.clients[0], ctypes.c_void_p()
        print(json.dumps({"base": self.base}), file=self.log)
        options = struct.pack("QIIII", 0, 65536, generator.choice([1, 2, 5, 12]), 0, 0)
        try:
            client.call_function("open", client.client, self.path.encode(), os.O_RDWR | os.O_CREAT,
                                 0o666, options, ctypes.byref(handle))
            client.truncate_file(handle, self.base)
            client.close_file(handle)
            for index in range(generator.randint(1, 6)):
                self.open_handle(index)
            delay, deadline = generator.choice([0, 0, 0.02, 0.3]), time.monotonic() + 12
            for _ in range(250):
                self.run_step()
                if self.is_linked and generator.random() < 0.003:
                    self.is_linked = False
                    self.record_call(0, "unlink")
                time.sleep(delay * generator.random())
                if time.monotonic() > deadline:
                    break
            self.record_call(0, "read", pieces=[(self.base, 2 * self.span)])
            if self.is_linked:
                self.record_call(0, "unlink")
        except OSError as error:
            print(json.dumps({"error": str(error), "end": time.monotonic()}), file=self.log)
        for index in [*self.handles]:
            with contextlib.suppress(OSError):
                self.record_call(index, "close")


def main():
    seed, log_directory, config_path, *mount_paths = sys.argv[1:]
    clients = [create_interface(location) for location in [config_path] * 3 + mount_paths]
    for number in itertools.count():
        if os.path.exists(f"{log_directory}/stop"):
            return
        name = f"{seed}.{number}"
        with open(f"{log_directory}/{name}.timeline", "w", buffering=1) as log:
            Timeline(clients, random.Random(name), name, log).run_calls()


if __name__ == "__main__":
    main()

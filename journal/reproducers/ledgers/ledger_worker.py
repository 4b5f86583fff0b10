"""Makes one call at a time under a directory quota: SEED LOG_DIRECTORY CONFIG_PATH MOUNT_PATH..."""
import contextlib
import errno
import itertools
import json
import mmap
import os
import random
import subprocess
import sys
import time
import zlib
from typing import Any, TextIO

from ledger_support import MIB
from histories_support import BUILD, MountInterface, create_interface
from timeline_checker import generate_bytes


def run_command(*arguments: Any) -> str:
    result = subprocess.run([f"{BUILD}/bin/leasefs", *map(str, arguments)], text=True,
                            capture_output=True)
    if result.returncode:
        raise OSError(errno.ECOMM, result.stderr)
    return result.stdout


class Ledger:
    """Two files without holes, each with up to three handles."""

    def __init__(self, clients: list[Any], name: str, log: TextIO) -> None:
        self.clients, self.generator, self.log = clients, random.Random(name), log
        self.directory = f"/ledger.{name}"
        self.limit = self.generator.choice([300_000, 4 * MIB, 16 * MIB])
        self.handles: dict[int, Any] = {}
        self.mappings: dict[int, mmap.mmap] = {}
        self.sizes = [0, 0]

    def execute_call(self, index: int, kind: str, offset: int = 0, size: int = 0, seed: int = 0,
                     **_: Any) -> Any:
        path = f"{self.directory}/{index % 2}"
        if kind == "open":
            client = self.clients[seed % len(self.clients)]
            self.handles[index] = client, client.open_file(path, os.O_RDWR | os.O_CREAT)
            return None
        client, handle = self.handles[index]
        if kind == "write":
            return client.write_bytes(handle, generate_bytes(seed, size), offset)
        if kind == "read":
            data = client.read_bytes(handle, size, offset)
            return [len(data), zlib.crc32(data)]
        if kind == "stat":
            return client.get_size(path)
        if kind == "usage":
            output = run_command("quota", "show", "--directory", self.directory, "--json")
            return json.loads(output)["quotas"][0]["used_bytes"]
        if kind in ("store", "load"):
            client.lock_file(handle)
            if len(self.mappings.get(index, b"")) < offset + size:
                self.mappings.pop(index, None)  # Closes a descriptor, which ends the lock.
                client.lock_file(handle)
                self.mappings[index] = mmap.mmap(handle, self.sizes[index % 2])
            if kind == "store":
                self.mappings[index][offset:offset + size] = generate_bytes(seed, size)
                if seed % 3:
                    self.mappings[index].flush()
            data = self.mappings[index][offset:offset + size]
            client.unlock_file(handle)
            return [len(data), zlib.crc32(data)]
        if kind == "truncate":
            client.truncate_file(handle, offset)
        elif kind == "sync":
            client.sync_file(handle)
        else:
            del self.handles[index]
            self.mappings.pop(index, None)
            client.close_file(handle)

    def record_call(self, index: int, kind: str, **arguments: Any) -> Any:
        call = {"kind": kind, "handle": index, "start": time.monotonic(), **arguments}
        if index in self.handles:
            call["client"] = self.clients.index(self.handles[index][0])
        try:
            call["result"] = self.execute_call(index, kind, **arguments)
        except OSError as error:
            call.update(error=errno.errorcode[error.errno], message=error.strerror)
            if kind != "write" or call["error"] not in ("ENOSPC", "EDQUOT"):
                raise
        finally:
            print(json.dumps({**call, "end": time.monotonic()}), file=self.log)
        return call.get("result")

    def sync_handles(self) -> None:
        for index in self.handles:
            self.record_call(index, "sync")

    def run_step(self) -> None:
        generator = self.generator
        index, seed = generator.choice([*self.handles]), generator.getrandbits(30)
        file_size = self.sizes[index % 2]
        kind = generator.choice(["write"] * 12 + ["read", "store", "store", "load", "sync"] * 2
                                + ["truncate", "stat", "usage", "close", "close"])
        offset = generator.randint(0, file_size)
        size = generator.randint(1, generator.choice([100, self.limit // 40, self.limit // 6]))
        if kind == "write":
            offset = generator.choice([offset, offset, file_size, 0])
            count = self.record_call(index, kind, offset=offset, size=size, seed=seed)
            if count is None:
                self.sync_handles()
                count = self.record_call(index, kind, offset=offset, size=size, seed=seed + 2,
                                         is_after_commit=True)
            self.sizes[index % 2] = max(file_size, offset + (count or 0))
            return
        if kind in ("store", "load"):
            size = min(size, file_size - offset)
            if not size or not isinstance(self.handles[index][0], MountInterface):
                return
        if kind in ("store", "load", "stat", "usage"):
            self.sync_handles()
        self.record_call(index, kind, offset=offset, size=size, seed=seed)
        if kind == "truncate":
            self.sizes[index % 2] = offset
        elif kind == "close":
            self.record_call(index, "open", seed=seed)

    def run_calls(self) -> None:
        print(json.dumps({"limit": self.limit}), file=self.log)
        os.mkdir(self.clients[-1].root + self.directory)
        with contextlib.suppress(OSError):
            run_command("quota", "set", "--directory", self.directory, "--bytes", self.limit)
            if stripe_count := self.generator.choice([0, 1, 2, 5]):
                run_command("striping", "set", self.directory, "--stripe-count", stripe_count)
            for index in range(self.generator.randint(2, 6)):
                self.record_call(index, "open", seed=self.generator.getrandbits(30))
            deadline = time.monotonic() + self.generator.choice([8, 30])
            while time.monotonic() < deadline:
                self.run_step()
                time.sleep(0.02 * self.generator.random())
            for index in (0, 1):
                self.record_call(index, "read", offset=0, size=self.limit + MIB)
        for index in [*self.handles]:
            with contextlib.suppress(OSError):
                self.record_call(index, "close")
        for index in (0, 1):
            with contextlib.suppress(OSError):
                self.clients[0].remove_file(f"{self.directory}/{index}")


def run_worker() -> None:
    seed, log_directory, config_path, *mount_paths = sys.argv[1:]
    clients = [create_interface(location) for location in [config_path] * 2 + mount_paths]
    for number in itertools.count():
        if os.path.exists(f"{log_directory}/stop"):
            return
        with open(f"{log_directory}/{seed}.{number}.ledger", "w", buffering=1) as log:
            Ledger(clients, f"{seed}.{number}", log).run_calls()
        time.sleep(0.3)


if __name__ == "__main__":
    run_worker()

#!/usr/bin/env python3
"""Compares files that have lost writes with a model that contains every returned call.

Usage: LEASEFS_BUILD=DIRECTORY PYTHONPATH=tests loss_model.py ROUND_COUNT

A writer loses its writes by a pause, an eviction or an abort. Another mount writes, truncates and
allocates before and afterwards. A file that replaces another must equal its model. After a pause,
each byte must read as in the model or give EIO. Exits with 1 after a violation.
"""

import collections
import contextlib
import errno
import importlib
import os
import random
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from notice_load import MountedFile

FILE_COUNT = 100
LEASE_SECONDS = 3


class Case:
    """One file. `certain_offsets` are those that a surviving handle has written last."""

    def __init__(self, path: Path, writer: Any) -> None:
        self.path = path
        self.writer = writer
        self.survivor = MountedFile(path)
        self.expected = bytearray()
        self.certain_offsets: set[int] = set()
        self.calls: list[str] = []

    def run_call(self, handle_name: str, call: str = "") -> None:
        file = MountedFile(self.path) if handle_name == "new" else getattr(self, handle_name)
        call = call or random.choices(["write", "truncate", "allocate"], [8, 2, 1])[0]
        offset, length = random.randrange(6), random.randint(1, 4)
        if call == "write":
            data = bytes([len(self.calls) + 1]) * length
            file.write(offset, data)
            self.expected = self.expected.ljust(offset, b"\0")
            self.expected[offset:offset + length] = data
            self.certain_offsets -= set(range(offset, offset + length))
            if handle_name != "writer":
                self.certain_offsets |= set(range(offset, offset + length))
        elif call == "truncate":
            file.truncate(offset)
            self.expected = self.expected[:offset].ljust(offset, b"\0")
            self.certain_offsets &= set(range(offset))
        else:
            os.posix_fallocate(self.survivor.descriptor, offset, length)
            self.expected = self.expected.ljust(offset + length, b"\0")
        self.calls.append(f"{handle_name} {call} {offset}+{length}")
        if handle_name == "new":
            file.close()

    def run_phase(self, phase_name: str, handle_names: list[str]) -> None:
        self.calls.append(phase_name)
        for _ in range(random.randrange(4)):
            self.run_call(random.choice(handle_names))

    def find_wrong_offsets(self) -> list[int]:
        file = MountedFile(self.path)
        offsets = []
        for offset in range(len(self.expected) + 1):
            try:
                is_wrong = file.read(offset, 1) != self.expected[offset:offset + 1]
            except OSError as error:
                is_wrong = error.errno != errno.EIO or offset in self.certain_offsets
            if is_wrong:
                offsets.append(offset)
        file.close()
        return offsets


def run_round(cluster: Any, mounts: list[Any], fault: str, prefix: str) -> list[str]:
    client = cluster.start_client()
    cases = [Case(mounts[1].path / name, MountedFile(mounts[0].path / name) if fault == "pause"
                  else client.open_file(f"/{name}", "rw"))
             for name in (f"{prefix}-{index}" for index in range(FILE_COUNT))]
    for case in cases:
        case.run_phase("START", ["writer", "survivor", "new"])
    for case in cases:
        case.run_call("writer", "write")
    with contextlib.ExitStack() as stack:
        if fault == "pause":
            stack.enter_context(
                importlib.import_module("support.processes").pause_process(mounts[0].process.pid))
        elif fault == "evict":
            cluster.run_command("evict", client.client_id)
        else:
            for case in cases:
                case.writer.abort()
        time.sleep(LEASE_SECONDS + 1)
        for case in cases:
            case.run_phase("ABORTED", ["survivor", "new", "new"])
    for case in cases if fault != "abort" else []:
        with contextlib.suppress(OSError):
            case.writer.close()
    outcomes = []
    for case in cases:
        case.run_phase("REPORTED", ["survivor", "new", "new"])
        case.survivor.close()
        if fault == "pause" and (offsets := case.find_wrong_offsets()):
            print(f"wrong reads at offsets {offsets}: {case.calls}")
            outcomes.append("violation")
        target = mounts[1].path / "state"
        target.touch()
        try:
            case.path.rename(target)
        except OSError:
            outcomes.append(f"{fault} refused")
            case.expected = bytearray(b"rewritten")
            case.path.write_bytes(case.expected)
            case.path.rename(target)
        else:
            outcomes.append(f"{fault} renamed")
        if (content := target.read_bytes()) != case.expected:
            print(f"{fault}: content {content!r}, expected {case.expected!r}: {case.calls}")
            outcomes.append("violation")
    return outcomes


def run_rounds(round_count: int, directory: Path) -> int:
    os.environ["LEASEFS_BINARY"] = os.environ["LEASEFS_BUILD"] + "/bin/leasefs"
    cluster = importlib.import_module("support.cluster").Cluster(
        directory / "cluster", lease=f"{LEASE_SECONDS}s")
    counts: collections.Counter[str] = collections.Counter()
    try:
        cluster.start_all_nodes()
        mounts = [cluster.mount(), cluster.mount()]
        for index in range(round_count):
            fault = ["pause", "abort", "evict"][index % 3]
            counts.update(run_round(cluster, mounts, fault, f"round{index}"))
    finally:
        cluster.shut_down()
    print(dict(counts))
    return 1 if counts["violation"] else 0


if __name__ == "__main__":
    with importlib.import_module("support.network").enter_private_network(), \
            tempfile.TemporaryDirectory() as work_directory:
        sys.exit(run_rounds(int(sys.argv[1]), Path(work_directory)))

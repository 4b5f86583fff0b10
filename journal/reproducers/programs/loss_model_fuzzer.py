"""Compares files that have lost writes with a model. Usage: SEED pause|kill [ROUND_COUNT]

A mount writes to many files and is paused or killed. Another mount changes them before the abort,
before the report and after it. A third one checks each cell, `cat`, `cp` and a replacing rename.
With `kill`, it also reports the documented renames after a rewrite that is shorter than the loss.
"""

import collections
import concurrent.futures
import mmap
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, run_cluster

FILE_COUNT = 60
LEASE_SECONDS = 4
WRITER_PROGRAM = """
import concurrent.futures, os, sys
descriptors = {}
pool = concurrent.futures.ThreadPoolExecutor(60)
for line in sys.stdin:
    list(pool.map(lambda statement: exec(statement, globals()), line.split("\\t")))
    print(flush=True)
"""


class FileModel:
    """A cell has the value of its last committed write, or 0 in a hole."""

    def __init__(self, name: str, generator: random.Random) -> None:
        self.name = name
        self.generator = generator
        self.cell_size = generator.choice([8, 8, 1000, 4096, 70000])
        self.cells: list[int] = []
        self.lost_cells: set[int] = set()
        self.appended_lost_cells: set[int] = set()
        self.history: list[str] = []
        self.value = 0
        self.may_stay_marked = False  # Only a descriptor from after the abort prevents a mark.
        self.descriptor: int | None = None  # Stays open across the fault.

    def choose_write(self, size: int) -> tuple[int, int]:
        self.value += 1
        start = self.generator.choice([0, size, self.generator.randrange(size + 3)])
        return start, self.generator.choice([1, 2, 3, max(size, 1)])

    def resize_cells(self, size: int) -> None:
        self.cells = (self.cells + [0] * size)[:size]

    def apply_write(self, start: int, count: int, is_append: bool) -> None:
        self.resize_cells(max(len(self.cells), start + count))
        self.cells[start:start + count] = [self.value] * count
        indexes = set(range(start, start + count))
        if is_append:
            self.appended_lost_cells |= self.lost_cells & indexes
        else:
            self.appended_lost_cells -= indexes
        self.lost_cells -= indexes

    def run_operation(self, root: Path, kinds: list[str]) -> None:
        kind = self.generator.choice(kinds)
        start, count = self.choose_write(len(self.cells))
        data = bytes([self.value]) * (count * self.cell_size)
        flags = os.O_CREAT | self.generator.choice([os.O_RDWR, os.O_WRONLY])
        if kind == "store":
            flags = os.O_RDWR
            if start + count > len(self.cells):
                return
        if self.descriptor is not None and kind != "append" and self.generator.random() < 0.7:
            descriptor = os.dup(self.descriptor)
            self.history.append("early:")
            self.may_stay_marked |= "[stopped]" in self.history and bool(self.lost_cells)
        else:
            descriptor = os.open(root / self.name, flags | os.O_APPEND * (kind == "append"))
        self.may_stay_marked |= "[stopped]" in self.history and "[aborted]" not in self.history
        if kind == "truncate":
            os.ftruncate(descriptor, start * self.cell_size)
            self.resize_cells(start)
            self.lost_cells &= set(range(start))
            self.appended_lost_cells &= set(range(start))
        elif kind == "allocate":
            os.posix_fallocate(descriptor, start * self.cell_size, len(data))
            self.resize_cells(max(len(self.cells), start + count))
        elif kind == "store":
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[start * self.cell_size:(start + count) * self.cell_size] = data
            self.apply_write(start, count, False)
        else:
            start = len(self.cells) if kind == "append" else start
            os.pwrite(descriptor, data, start * self.cell_size)
            self.apply_write(start, count, kind == "append")
        os.close(descriptor)
        self.history.append(f"{kind}({start},{count})")

    def make_writer_statement(self, is_append: bool, is_lost: bool) -> str:
        size = max([len(self.cells), *(index + 1 for index in self.lost_cells)])
        start, count = self.choose_write(size)
        start = size if is_append else start
        statement = (f"os.pwrite(descriptors['{self.name}'], bytes([{self.value}]) * "
                     f"{count * self.cell_size}, {start * self.cell_size})")
        label = ("LOST-" if is_lost else "synced-") + ("append" if is_append else "write")
        self.history.append(f"{label}({start},{count})")
        if is_lost:
            self.lost_cells |= set(range(start, start + count))
            return statement
        self.apply_write(start, count, is_append)
        return f"{statement}; os.fsync(descriptors['{self.name}'])"

    def find_violations(self, root: Path, is_marked: bool) -> list[str]:
        violations = []
        path = root / self.name
        if path.stat().st_size != len(self.cells) * self.cell_size:
            return [f"size: {path.stat().st_size / self.cell_size} for {len(self.cells)}"]
        descriptor = os.open(path, os.O_RDWR)
        for index, value in enumerate(self.cells):
            try:
                data = os.pread(descriptor, self.cell_size, index * self.cell_size)
            except OSError:
                data = None
            if is_marked and index in self.lost_cells:
                if data is not None:
                    violations.append(f"lost cell is readable: {index} = {data[:1]!r}")
            elif data != bytes([value]) * self.cell_size:
                kind = "unreadable" if data is None else "wrong"
                violations.append(f"{kind} {'cell' if value else 'hole'}: {index}")
        os.close(descriptor)
        has_loss = bool(self.lost_cells or self.appended_lost_cells)
        if is_marked and not self.appended_lost_cells:
            for command in (["cat", path], ["cp", path, root / "copy"]):
                status = subprocess.run(command, capture_output=True).returncode
                if (status != 0) != has_loss:
                    violations.append(f"{command[0]} exits with {status}:")
        (root / "state").write_bytes(b"old")
        try:
            os.rename(path, root / "state")
            if has_loss:
                violations.append(f"rename succeeds{'' if self.lost_cells else ' after append'}: "
                                  f"{sorted(self.lost_cells)} of {len(self.cells)}")
        except OSError:
            if is_marked and not has_loss and not self.may_stay_marked:
                violations.append("rename fails:")
        return violations


def run_phase(models: list[FileModel], root: Path, label: str, kinds: list[str]) -> None:
    for model in models:
        model.history.append(f"[{label}]")
        for _ in range(model.generator.choice([0, 0, 1, 2, 3])):
            model.run_operation(root, kinds)


def run_round(cluster: Cluster, roots: list[Path], seed: int, fault: str) -> list[tuple[str, str]]:
    generator = random.Random(seed)
    models = [FileModel(f"file-{seed}-{index}", random.Random(generator.random()))
              for index in range(FILE_COUNT)]
    kinds = ["write", "write", "write", "append", "truncate", "allocate"]
    mount = cluster.mount()
    writer = cluster.start_process([sys.executable, "-c", WRITER_PROGRAM], "writer", text=True,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def run_statements(statements: list[str]) -> None:
        print("\t".join(statements), file=writer.stdin, flush=True)
        assert writer.stdout.readline(), "the writer has exited"

    run_phase(models, roots[0], "initial", kinds)
    appenders = {model.name for model in models if generator.random() < 0.3}
    run_statements([
        f"descriptors['{model.name}'] = os.open('{mount.path / model.name}', os.O_CREAT | "
        f"{generator.choice([os.O_RDWR, os.O_WRONLY])} | {os.O_APPEND * (model.name in appenders)})"
        for model in models])
    for model in generator.sample(models, FILE_COUNT // 2):
        model.descriptor = os.open(roots[0] / model.name, os.O_RDWR)
    run_phase(models, roots[0], "open", kinds)
    start_time = 0.0
    for is_lost, counts in ((False, [0, 0, 1, 2]), (True, [0, 1, 1, 2, 3])):
        start_time = time.monotonic()
        run_statements(["; ".join(model.make_writer_statement(model.name in appenders, is_lost)
                                  for _ in range(generator.choice(counts))) for model in models])
    mount.process.send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    duration = time.monotonic() - start_time
    is_valid = duration < 0.45  # Later, a commit by age is possible.
    futures = []
    with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as pool:
        for model in models:
            futures.append(pool.submit(run_phase, [model], roots[0], "stopped",
                                       [*kinds, *["write"] * 6]))
        if generator.random() < 0.5:
            node = cluster.get_active_metadata_server()
            cluster.kill_nodes(node)
            cluster.start_node(node)
            cluster.wait_until_healthy()
        time.sleep(LEASE_SECONDS + 1.5)
    for future in futures:
        future.result()
    run_phase(models, roots[0], "aborted", [*kinds, "store"])
    if fault == "pause":
        mount.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        run_phase(models, roots[0], "reported", kinds)
    for model in models:
        if model.descriptor is not None:
            os.close(model.descriptor)
    writer.stdin.close()
    writer.wait()
    mount.unmount()
    if not is_valid:
        print(f"seed {seed} is skipped: its writes took {duration:.2f} s")
        return []
    return [(violation, f"{model.name} cell_size={model.cell_size} {' '.join(model.history)}")
            for model in models for violation in model.find_violations(roots[1], fault == "pause")]


def run_fuzzer(seed: int, fault: str, round_count: int) -> bool:
    violations = collections.defaultdict(list)
    with run_cluster(data_servers=2, lease=f"{LEASE_SECONDS}s") as cluster:
        roots = [cluster.mount().path for _ in range(2)]
        for index in range(round_count):
            for violation, history in run_round(cluster, roots, seed + index, fault):
                violations[violation.split(":")[0]].append(f"{violation} | {history}")
    for kind, examples in violations.items():
        print(f"== {kind}: {len(examples)}", *sorted(examples, key=len)[:8], sep="\n")
    return not violations


if __name__ == "__main__":
    sys.exit(not run_fuzzer(int(sys.argv[1]), sys.argv[2], int((sys.argv[3:] or [1])[0])))

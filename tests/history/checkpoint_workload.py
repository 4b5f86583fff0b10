"""The operations of one rank of a job that writes checkpoints.

At the start of each generation, all ranks open the same files and write to them in turns, with
large and vectored calls. A rank is then idle, so its next large write needs a write reservation.
"""

import collections
import contextlib
import random
import time

from history import content
from history.recorded_file import RecordedFile
from history.workload import GENERATION_NS

SUBDIRECTORY = "checkpoints"
ARCHIVE_SUFFIX = ".archived"
FILE_COUNT = 3
KEPT_GENERATION_COUNT = 2
ARCHIVE_INTERVAL = 3  # In generations. One file of each such generation stays for the final reads.
MAX_CALL_SIZE = 3 << 20  # More than a batch, a FUSE request and the slice that a client copies.
MAX_PIECE_COUNT = 32


class CheckpointWorkload:
    def __init__(self, log, client, directory, interface):
        self._log = log
        self._client = client
        self._directory = f"{directory}/{SUBDIRECTORY}"
        self._interface = interface
        self._is_library = interface == "library"
        self._random = random.Random()
        self._generations = collections.deque()

    def run_episode(self):
        """Writes a checkpoint, reads from the kept ones and removes the oldest."""
        generation, age_ns = divmod(self._log.clock.get_earliest_time(), GENERATION_NS)
        time.sleep((GENERATION_NS - age_ns) / 1e9)
        paths = [f"{self._directory}/{generation}.{index}" for index in range(FILE_COUNT)]
        if generation % ARCHIVE_INTERVAL == 0:
            paths[0] += ARCHIVE_SUFFIX
        self._generations.append(paths)
        self._write_files(self._generations[-1])
        for paths in self._generations:
            with contextlib.suppress(OSError):
                self._read_file(self._random.choice(paths))
        if len(self._generations) > KEPT_GENERATION_COUNT:
            for path in self._generations.popleft():
                if path.endswith(ARCHIVE_SUFFIX):
                    continue
                with contextlib.suppress(OSError), self._log.record_operation("unlink", path=path):
                    self._client.remove_file(path)

    def _write_files(self, paths):
        """Continues after an error, so that handles with lost writes get further calls."""
        files = []
        for path in paths:
            is_relaxed = self._is_library and self._random.random() < 0.3
            with contextlib.suppress(OSError):
                files.append(self._open_file(path, self._random.choice(["w", "rw"]), is_relaxed))
                if self._is_library and self._random.random() < 0.3:
                    time.sleep(self._random.uniform(0, 0.1))  # Lets other ranks write first.
                    files[-1].acquire_exclusive_layout(*self._choose_ranges()[0])
        for _ in range(self._random.randint(2, 5) * len(files)):
            with contextlib.suppress(OSError):
                self._run_step(self._random.choice(files))
        if self._random.random() < 0.25:  # Lets more faults meet uncommitted writes.
            time.sleep(self._random.uniform(0, GENERATION_NS / 1e9))
        for file in files:
            with contextlib.suppress(OSError):
                file.call("abort" if self._is_library and self._random.random() < 0.1 else "close")

    def _run_step(self, file):
        choice = self._random.random()
        if choice < 0.05:
            file.call("sync")
        elif choice < 0.2:
            time.sleep(self._random.expovariate(1 / 0.1))
        elif choice < 0.35 and file.access == "rw":
            file.read_ranges(self._choose_ranges())
        else:
            ranges = self._choose_ranges(may_overlap=True)
            if self._is_library and self._random.random() < 0.3:
                self._random.shuffle(ranges)
            file.write_ranges(ranges)

    def _read_file(self, path):
        # Ranks may share a mount, whose sizes include the uncommitted writes of all its processes.
        with self._log.record_operation(
                "stat", path=path, may_be_uncommitted=not self._is_library) as results:
            results["size"] = self._client.get_size(path)
        file = self._open_file(path, "r")
        with contextlib.suppress(OSError):
            file.read_ranges(self._choose_ranges())
            file.read(0, content.MAX_CHECKPOINT_SIZE)
        file.call("close")

    def _open_file(self, path, access, is_relaxed=False):
        return RecordedFile(self._log, self._client, path, access, is_relaxed,
                            interface=self._interface)

    def _choose_ranges(self, may_overlap=False):
        """Returns (offset, length) pairs at a constant stride. System calls need adjacent ones."""
        call_size = MAX_CALL_SIZE * self._random.random() ** 5
        piece_count = int((MAX_PIECE_COUNT + 1) ** self._random.random())
        length = _round_to_cells(call_size / piece_count)
        factors = [1, 2, 0.5 if may_overlap else 1.5] if self._is_library else [1]
        stride = _round_to_cells(length * self._random.choice(factors))
        span = (piece_count - 1) * stride + length
        start = self._random.randrange(0, content.MAX_CHECKPOINT_SIZE - span, content.CELL_SIZE)
        return [(start + index * stride, length) for index in range(piece_count)]


def _round_to_cells(byte_count):
    return content.CELL_SIZE * max(1, int(byte_count) // content.CELL_SIZE)

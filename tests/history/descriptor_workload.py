"""The uses of a descriptor that the mixed workload lacks.

Files whose name contains "unaligned" get offsets and lengths without alignment. On a mount, threads
share a descriptor, a process stores into shared mappings, and it leaves descriptors open without a
sync. A library client uses the same files with ordinary calls.
"""

import collections
import concurrent.futures
import contextlib
import time

from history import content
from history.workload import GENERATION_NS, MAX_WRITE_SIZE, WRITTEN_FILE_SIZE, Workload
from support.kernel import HAS_SHARED_MAPPINGS

THREAD_COUNT = 3
MAPPED_FILE_SIZE = WRITTEN_FILE_SIZE + 2 * MAX_WRITE_SIZE  # Includes every range that is chosen.
UNCHECKED_OPEN_DURATION = 12
UNCHECKED_READ_AGE = 4  # In generations: the commit by age is due, and the writer has not closed.


class DescriptorWorkload(Workload):
    FILE_TYPE_WEIGHTS = {"unaligned.truncated": 2, "unaligned.threaded": 2, "threaded.log": 1,
                         "mapped.flocked": 2}

    def __init__(self, log, client, directory, interface):
        super().__init__(log, client, directory, interface)
        self._is_mount = interface == "mount"
        self._unchecked_files = collections.deque()  # Of (time of the close, file).

    def run_episode(self):
        with contextlib.suppress(OSError):
            self._use_file(self._choose_path(is_old=self._random.random() < 0.1),
                           self._random.choice(["r", "w", "rw", "rw"]))
        with contextlib.suppress(OSError):
            if self._is_mount:
                self._write_unchecked_file()
            else:
                self._read_unchecked_file()
        self.close_files(time.monotonic())

    def close_files(self, due_time=float("inf")):
        while self._unchecked_files and self._unchecked_files[0][0] <= due_time:
            with contextlib.suppress(OSError):
                self._unchecked_files.popleft()[1].call("close")

    def _get_unchecked_path(self, age):
        return f"{self._directory}/{self._get_generation() - age}.unaligned.unchecked"

    def _write_unchecked_file(self):
        """No call on this mount reads or stats the file, because that would commit the writes."""
        close_time = time.monotonic() + UNCHECKED_OPEN_DURATION
        if self._unchecked_files and (
                close_time - self._unchecked_files[-1][0] < GENERATION_NS / 4e9):
            return
        file = self._open_file(self._get_unchecked_path(0), "w", is_unchecked=True)
        self._unchecked_files.append((close_time, file))
        for _ in range(4):
            file.write(*self._choose_range(file, MAX_WRITE_SIZE))

    def _read_unchecked_file(self):
        age = self._random.randint(0, UNCHECKED_READ_AGE + 1)
        file = self._open_file(self._get_unchecked_path(age), "r")
        with contextlib.suppress(OSError):
            file.read(*self._choose_range(file, MAX_WRITE_SIZE))
            file.read(0, content.MAX_FILE_SIZE)
        file.call("close")

    def _use_file(self, path, access):
        is_mapped = "mapped" in path and HAS_SHARED_MAPPINGS
        if not self._is_mount or not (is_mapped or "threaded" in path):
            return super()._use_file(path, access)
        file = self._open_file(path, "rw")
        with contextlib.suppress(OSError):
            (self._use_mapping if is_mapped else self._use_threads)(file)
        file.call("close")

    def _use_threads(self, file):
        def run_steps(thread_file):
            for _ in range(self._random.randint(1, 6)):
                with contextlib.suppress(OSError):
                    self._run_step(thread_file)

        with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(run_steps, [file.share_with_thread() for _ in range(THREAD_COUNT)]))

    def _use_mapping(self, file):
        """Stores under a lock, into pages that other machines change between the locks."""
        file.truncate(MAPPED_FILE_SIZE)
        with file.map_pages(MAPPED_FILE_SIZE):
            for _ in range(self._random.randint(1, 4)):
                file.load(*self._choose_range(file, 2 * MAX_WRITE_SIZE))
                time.sleep(self._random.expovariate(1 / 0.01))
                file.call("lock", is_shared=False, is_flock=True)
                file.load(*self._choose_range(file, 2 * MAX_WRITE_SIZE))
                with file.store(*self._choose_range(file, MAX_WRITE_SIZE)):
                    if self._random.random() < 0.5:
                        file.call("sync")
                    file.call("unlock", is_flock=True)

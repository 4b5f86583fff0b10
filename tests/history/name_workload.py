"""Lookups under directory leases, and read-only descriptors of removed files.

A lease needs a file that has not changed for a second, so the clients act on one subdirectory per
interval of the reference clock. Most of them poll its file, and the others change it once.
"""

import collections
import contextlib
import random
import time

from history import content, rotation
from history.recorded_file import RecordedFile

SUBDIRECTORY = "names"
# The name of each subdirectory says what happens to its file.
SUBDIRECTORIES = [f"{SUBDIRECTORY}/{change}.{index}" for index in range(2)
                  for change in ("replaced", "moved", "overwritten", "held")]
INTERVAL_NS = 250 * 10**6
OVERWRITTEN_FILE_LIFETIME_NS = 30 * 10**9
CHANGE_PROBABILITY = 0.25
POLL_INTERVAL = 0.005
HOLD_DURATION = 8  # Seconds. Data servers delete a file that is not open much sooner.
MAX_CELL_COUNT = 2048


class NameWorkload:
    def __init__(self, log, client, directory, interface):
        self._log = log
        self._client = client
        self._directory = directory
        self._interface = interface
        self._random = random.Random()
        self._rotation = rotation.Rotation(log, client, directory)
        self._held_files = collections.deque()  # Of (time of the read, ExitStack).

    def run_episode(self):
        interval = self._get_interval()
        subdirectory = SUBDIRECTORIES[interval % len(SUBDIRECTORIES)]
        with contextlib.suppress(OSError):
            if "overwritten" in subdirectory:
                self._use_overwritten_file(subdirectory, interval)
            elif "held" in subdirectory:
                self._use_held_file(f"{subdirectory}/file.published", interval)
            else:
                self._use_published_file(subdirectory, interval)
        self.close_files(time.monotonic())
        self._poll_until(interval + 1, [lambda: None])

    def close_files(self, due_time=float("inf")):
        while self._held_files and self._held_files[0][0] <= due_time:
            with contextlib.suppress(OSError):
                self._held_files.popleft()[1].close()

    def _use_published_file(self, subdirectory, interval):
        is_moved = "moved" in subdirectory
        name = f"{subdirectory}/{'directory.published/file' if is_moved else 'file.published'}"

        def change_file():
            if is_moved:
                self._rotation.publish_directory(name, self._choose_length())
            elif self._random.random() < 0.3:
                self._rotation.remove_file(name)
            else:
                self._rotation.publish_file(name, self._choose_length())

        if self._random.random() < 0.3:  # A listing fills the name cache too.
            self._client.list_directory(f"{self._directory}/{subdirectory}")
        self._run_interval(interval, change_file, [lambda: self._rotation.stat_file(name),
                                                   lambda: self._rotation.fetch_file(name)])

    def _use_held_file(self, name, interval):
        """Nothing else reads this file, so no cache has its bytes when a later turn replaces it."""
        self._run_interval(
            interval, lambda: self._rotation.publish_file(name, self._choose_length()),
            [lambda: None])
        with contextlib.ExitStack() as stack:
            stack.enter_context(self._rotation.hold_file(name, is_held=True))
            self._held_files.append((time.monotonic() + HOLD_DURATION, stack.pop_all()))

    def _use_overwritten_file(self, subdirectory, interval):
        generation = interval * INTERVAL_NS // OVERWRITTEN_FILE_LIFETIME_NS
        path = f"{self._directory}/{subdirectory}/{generation}.truncated"

        def change_file():
            with self._open_file(path, "w") as file:
                if self._random.random() < 0.4:
                    file.truncate(self._choose_length())
                else:
                    file.write(self._choose_length(), self._choose_length())

        def record_size():
            with self._log.record_operation("stat", path=path) as results:
                results["size"] = self._client.get_size(path)

        def read_file():
            with self._open_file(path, "r") as file:
                file.read(0, content.MAX_FILE_SIZE)

        lookups = [record_size, read_file]
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError):
                reader = stack.enter_context(self._open_file(path, "r"))
                lookups.append(lambda: reader.read(0, content.MAX_FILE_SIZE))
            self._run_interval(interval, change_file, lookups)

    def _run_interval(self, interval, change_file, lookups):
        if self._random.random() < CHANGE_PROBABILITY:
            self._poll_until(interval + self._random.uniform(0.1, 0.5), lookups)
            change_file()
        self._poll_until(interval + 1, lookups)

    def _poll_until(self, end_interval, lookups):
        while self._log.clock.get_earliest_time() < end_interval * INTERVAL_NS:
            with contextlib.suppress(OSError):
                self._random.choice(lookups)()
            time.sleep(POLL_INTERVAL)

    @contextlib.contextmanager
    def _open_file(self, path, access):
        file = RecordedFile(self._log, self._client, path, access, interface=self._interface)
        try:
            yield file
        finally:
            file.call("close")

    def _get_interval(self):
        return self._log.clock.get_earliest_time() // INTERVAL_NS

    def _choose_length(self):
        return content.CELL_SIZE * self._random.randint(1, MAX_CELL_COUNT)

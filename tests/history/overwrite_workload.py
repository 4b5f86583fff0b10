"""Overwrites of a few files, which make the data servers compact and release segments.

The files take turns, so each is also idle for longer than the delay of compaction. Mounts search
them for holes.
"""

import contextlib
import itertools
import time

from history import content
from history.workload import Workload

SUBDIRECTORY = "overwrites"
STRIPE_UNIT = 256 << 10
STRIPE_COUNT = 2
FILE_SIZE = 4 << 20
MAX_TRANSFER_SIZE = 256 << 10
TURN_NS = 4 * 10**9
FILES_PER_TYPE = 3
TURNS_PER_GENERATION = 3 * FILES_PER_TYPE
STEP_DELAY = 0.02


class OverwriteWorkload(Workload):
    FILE_TYPE_WEIGHTS = {"overlap": 3, "truncated": 1}

    def __init__(self, log, client, directory, interface):
        super().__init__(log, client, f"{directory}/{SUBDIRECTORY}", interface)
        self._oldest_generation = self._get_turn() // TURNS_PER_GENERATION

    def run_episode(self):
        turn = self._get_turn()
        weights = self.FILE_TYPE_WEIGHTS
        [file_type] = self._random.choices(list(weights), weights.values())
        access = self._random.choice(["r", "w", "w", "rw"])
        if access == "r":
            turn -= self._random.randrange(TURNS_PER_GENERATION)
        with contextlib.suppress(OSError):
            self._use_file(self._get_path(turn, file_type), access)
        self._remove_old_files()

    def _get_turn(self):
        return self._log.clock.get_earliest_time() // TURN_NS

    def _get_path(self, turn, file_type):
        generation = turn // TURNS_PER_GENERATION
        return f"{self._directory}/{generation}.{turn % FILES_PER_TYPE}.{file_type}"

    def _remove_old_files(self):
        """Keeps two generations, which bounds the space."""
        while self._oldest_generation < self._get_turn() // TURNS_PER_GENERATION - 1:
            for index, file_type in itertools.product(range(FILES_PER_TYPE),
                                                      self.FILE_TYPE_WEIGHTS):
                path = self._get_path(self._oldest_generation * TURNS_PER_GENERATION + index,
                                      file_type)
                with contextlib.suppress(OSError), self._log.record_operation("unlink", path=path):
                    self._client.remove_file(path)
            self._oldest_generation += 1

    def _run_step(self, file):
        time.sleep(STEP_DELAY)
        super()._run_step(file)

    def _read_range(self, file):
        choice = self._random.random()
        if choice < 0.1:
            file.read(0, FILE_SIZE)
        elif choice < 0.5 and self._interface == "mount":
            file.seek_data(self._choose_range(file)[0], FILE_SIZE)
        else:
            file.read(*self._choose_range(file))

    def _choose_range(self, file, max_length=None):
        """Ranges are longer than the `max_length` of the base class, and uniformly distributed."""
        length = self._random.randrange(content.CELL_SIZE, MAX_TRANSFER_SIZE, content.CELL_SIZE)
        return self._random.randrange(0, FILE_SIZE - length, content.CELL_SIZE), length

"""Writes equally spaced rows, which a stamp lease exempts from the ordering wait.

The reference clock selects the row, so clients that choose the same column write the same bytes
within a few milliseconds. Each byte has few writes, so that a later read reveals their order.
"""

import contextlib
import random
import time

from history import content
from history.recorded_file import RecordedFile
from history.workload import GENERATION_NS

ROW_DURATION_NS = 4 * 10**6
COLUMN_COUNT = 3
PIECE_SIZE = 5 * content.UNALIGNED_CELL_SIZE


class RowWorkload:
    def __init__(self, log, client, directory, interface):
        self._log = log
        self._client = client
        self._directory = directory
        self._interface = interface
        self._random = random.Random()

    def run_episode(self):
        """Writes the rest of a generation's rows at most, and reads the previous file."""
        generation = self._log.clock.get_earliest_time() // GENERATION_NS
        with contextlib.suppress(OSError):
            file = self._open_file(generation, "w")
            with contextlib.suppress(OSError):
                for _ in range(self._random.randint(1, 3)):
                    self._write_rows(file, generation, is_regular=self._random.random() < 0.6)
            file.call("close")
        with contextlib.suppress(OSError):
            file = self._open_file(generation - 1, "r")
            with contextlib.suppress(OSError):
                file.read(0, content.MAX_FILE_SIZE)
            file.call("close")

    def _open_file(self, generation, access):
        path = f"{self._directory}/{generation}.unaligned.rows"
        return RecordedFile(self._log, self._client, path, access, interface=self._interface)

    def _write_rows(self, file, generation, is_regular):
        """A regular run keeps its column and skips no row; an irregular one follows the clock."""
        def get_elapsed_ns():
            return self._log.clock.get_earliest_time() - generation * GENERATION_NS

        row = get_elapsed_ns() // ROW_DURATION_NS
        column = self._random.randrange(COLUMN_COUNT)
        for _ in range(self._random.randint(30, 120)):
            if not is_regular:
                row = get_elapsed_ns() // ROW_DURATION_NS + self._random.randint(-1, 1)
                column = self._random.randrange(COLUMN_COUNT)
            if get_elapsed_ns() >= GENERATION_NS:
                return
            file.write((max(row, 0) * COLUMN_COUNT + column) * PIECE_SIZE, PIECE_SIZE)
            row += 1
            due_ns = (row + self._random.random()) * ROW_DURATION_NS
            time.sleep(max(0, due_ns - get_elapsed_ns()) / 1e9 if is_regular else 0.001)

"""Writes equally spaced rows, which a stamp lease exempts from the ordering wait.

The reference clock selects the row, so clients that choose the same column write the same bytes
within a few milliseconds. Each byte has few writes, so that a later read reveals their order.
"""

import contextlib
import time

from history import content
from history.workload import GENERATION_NS, Workload

ROW_DURATION_NS = 4 * 10**6
COLUMN_COUNT = 3
PIECE_SIZE = 5 * content.UNALIGNED_CELL_SIZE


class RowWorkload(Workload):
    def run_episode(self):
        """Writes the rest of a generation's rows at most, and reads the previous file."""
        generation = self._get_generation()
        with contextlib.suppress(OSError):
            file = self._open_file(self._get_path(generation), "w")
            with contextlib.suppress(OSError):
                for _ in range(self._random.randint(1, 3)):
                    self._write_rows(file, generation, is_regular=self._random.random() < 0.6)
            file.call("close")
        with contextlib.suppress(OSError):
            file = self._open_file(self._get_path(generation - 1), "r")
            with contextlib.suppress(OSError):
                file.read(0, content.MAX_FILE_SIZE)
            file.call("close")

    def _get_path(self, generation):
        return f"{self._directory}/{generation}.unaligned.rows"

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

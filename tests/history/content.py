"""File content that identifies the write that produced it.

A file consists of 8-byte cells. A write stores its id in each of its cells, masked with a random
value that depends on the file and the cell. So the data is incompressible, and bytes from another
file or offset decode to an id that no write has. Appended records are not masked, because their
offset is not known in advance.
"""

import array
import functools
import itertools
import random

CELL_SIZE = 8
MAX_FILE_SIZE = 1 << 20
HOLE = 0  # The id of cells that are all zeros.
MAX_RUN_COUNT = 4096
UNDECODABLE = -1


@functools.lru_cache(maxsize=16)
def _get_masks(path):
    return random.Random(path).randbytes(MAX_FILE_SIZE)


def _apply_masks(path, offset, data):
    masks = _get_masks(path)[offset:offset + len(data)]
    value = int.from_bytes(data, "little") ^ int.from_bytes(masks, "little")
    return value.to_bytes(len(data), "little")


def encode_record(write_id, length):
    return write_id.to_bytes(CELL_SIZE, "little") * (length // CELL_SIZE)


def encode_write(write_id, path, offset, length):
    return _apply_masks(path, offset, encode_record(write_id, length))


def decode_runs(path, offset, data, is_masked=True):
    """Returns [offset, end, write id] for each maximal run of cells with the same id."""
    if len(data) % CELL_SIZE:
        return [[offset, offset + len(data), UNDECODABLE]]
    cells = array.array("Q", data)
    if is_masked:
        unmasked_cells = array.array("Q", _apply_masks(path, offset, data))
        cells = [cell and unmasked for cell, unmasked in zip(cells, unmasked_cells)]
    runs = []
    for write_id, group in itertools.islice(itertools.groupby(cells), MAX_RUN_COUNT):
        start = runs[-1][1] if runs else offset
        runs.append([start, start + CELL_SIZE * len(list(group)), write_id])
    if runs and runs[-1][1] < offset + len(data):
        runs.append([runs[-1][1], offset + len(data), UNDECODABLE])
    return runs

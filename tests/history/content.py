"""File content that identifies the write that produced it.

A file consists of 8-byte cells. A write stores its id in each of its cells, masked with a random
value that depends on the file and the cell. So the data is incompressible, and bytes from another
file or offset decode to an id that no write has. Appended records are not masked, because their
offset is not known in advance.
"""

import zlib

import numpy

CELL_SIZE = 8
CELL_TYPE = numpy.dtype("<u8")
MAX_FILE_SIZE = 1 << 20  # Except for checkpoints.
MAX_CHECKPOINT_SIZE = 8 << 20
HOLE = 0  # The id of cells that are all zeros.
MAX_RUN_COUNT = 8192
UNDECODABLE = -1


def _apply_masks(path, offset, cells):
    generator = numpy.random.PCG64(zlib.crc32(path.encode())).advance(offset // CELL_SIZE)
    return cells ^ generator.random_raw(len(cells))


def encode_record(write_id, length):
    return write_id.to_bytes(CELL_SIZE, "little") * (length // CELL_SIZE)


def encode_write(write_id, path, offset, length):
    cells = numpy.frombuffer(encode_record(write_id, length), CELL_TYPE)
    return _apply_masks(path, offset, cells).tobytes()


def decode_runs(path, offset, data, is_masked=True):
    """Returns [offset, end, write id] for each maximal run of cells with the same id."""
    if len(data) % CELL_SIZE:
        return [[offset, offset + len(data), UNDECODABLE]]
    if not data:
        return []
    cells = numpy.frombuffer(data, CELL_TYPE)
    if is_masked:
        cells = numpy.where(cells == 0, cells, _apply_masks(path, offset, cells))
    bounds = [0, *(numpy.flatnonzero(cells[1:] != cells[:-1]) + 1).tolist(), len(cells)]
    runs = [[offset + CELL_SIZE * start, offset + CELL_SIZE * end, int(cells[start])]
            for start, end in zip(bounds[:MAX_RUN_COUNT], bounds[1:])]
    if runs[-1][1] < offset + len(data):
        runs.append([runs[-1][1], offset + len(data), UNDECODABLE])
    return runs

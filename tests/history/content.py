"""File content that identifies the write that produced it.

A file consists of 8-byte cells. A write stores its id in each of its cells, masked with a random
value that depends on the file and the cell. So bytes from another file or offset decode to an id
that no write has. Half of the files are incompressible, and the masks of the others spare three
bytes. Appended records are not masked, because their offset is not known in advance.

A file whose name contains "unaligned" has cells of 11 bytes, which repeat their first 3. Its calls
start and end at every remainder of a word, a block and a stripe unit.
"""

import zlib

import numpy

CELL_SIZE = 8
UNALIGNED_CELL_SIZE = 11
CELL_TYPE = numpy.dtype("<u8")
COMPRESSIBLE_MASK_BITS = numpy.uint64(0x0000_FFFF_FFFF_00FF)
MAX_FILE_SIZE = 1 << 20  # Except for checkpoints.
MAX_CHECKPOINT_SIZE = 8 << 20
HOLE = 0  # The id of cells that are all zeros.
MAX_RUN_COUNT = 8192
UNDECODABLE = -1


def get_cell_size(path):
    return UNALIGNED_CELL_SIZE if "unaligned" in path else CELL_SIZE


def _apply_masks(path, offset, cells):
    cell_index = offset // get_cell_size(path)
    seed = zlib.crc32(path.encode())
    masks = numpy.random.PCG64(seed).advance(cell_index).random_raw(len(cells))
    return cells ^ (masks & COMPRESSIBLE_MASK_BITS if seed % 2 else masks)


def encode_record(write_id, length):
    return write_id.to_bytes(CELL_SIZE, "little") * (length // CELL_SIZE)


def encode_write(write_id, path, offset, length):
    cell_size = get_cell_size(path)
    cells = _apply_masks(path, offset, numpy.full(length // cell_size, write_id, CELL_TYPE))
    rows = cells.view(numpy.uint8).reshape(-1, CELL_SIZE)
    return (rows if cell_size == CELL_SIZE else numpy.hstack([rows, rows])[:, :cell_size]).tobytes()


def decode_runs(path, offset, data, is_masked=True):
    """Returns [offset, end, write id] for each maximal run of cells with the same id."""
    cell_size = get_cell_size(path)
    if len(data) % cell_size:
        return [[offset, offset + len(data), UNDECODABLE]]
    if not data:
        return []
    rows = numpy.frombuffer(data, numpy.uint8).reshape(-1, cell_size)
    if (rows[:, CELL_SIZE:] != rows[:, :cell_size - CELL_SIZE]).any():
        return [[offset, offset + len(data), UNDECODABLE]]
    cells = numpy.ascontiguousarray(rows[:, :CELL_SIZE]).view(CELL_TYPE).ravel()
    if is_masked:
        cells = numpy.where(cells == 0, cells, _apply_masks(path, offset, cells))
    bounds = [0, *(numpy.flatnonzero(cells[1:] != cells[:-1]) + 1).tolist(), len(cells)]
    runs = [[offset + cell_size * start, offset + cell_size * end, int(cells[start])]
            for start, end in zip(bounds[:MAX_RUN_COUNT], bounds[1:])]
    if runs[-1][1] < offset + len(data):
        runs.append([runs[-1][1], offset + len(data), UNDECODABLE])
    return runs

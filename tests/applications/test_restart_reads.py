"""Ranks on one mount read their rows of a file from prefetches that they share."""

import concurrent.futures
import os
import random
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster

RANK_COUNT = 8
ROW_BYTES = 3992
TILES_PER_LINE = 2
TILE_ROW_COUNT = 16
# Above the size up to which a mount caches a whole file.
PLANE_COUNT = 40
FILE_BYTES = PLANE_COUNT * RANK_COUNT * TILE_ROW_COUNT * ROW_BYTES


def generate_row_offsets(rank: int) -> Iterator[int]:
    for plane in range(PLANE_COUNT):
        first_line = (plane * RANK_COUNT + rank) // TILES_PER_LINE * TILE_ROW_COUNT
        for line in range(first_line, first_line + TILE_ROW_COUNT):
            yield (line * TILES_PER_LINE + rank % TILES_PER_LINE) * ROW_BYTES


def overwrite_file(path: Path, content: bytes) -> None:
    with open(path, "r+b") as file:
        file.write(content)


@pytest.mark.parametrize("trust_clock", ["true", "false"])
@pytest.mark.parametrize("is_writer_local", [False, True])
def test_ranks_see_an_overwrite_in_the_middle_of_their_tiles(
        start_cluster: Callable[..., Cluster], trust_clock: str, is_writer_local: bool) -> None:
    cluster = start_cluster(trust_clock=trust_clock)
    reader_path = cluster.mount().path / "restart"
    writer_path = reader_path if is_writer_local else cluster.mount().path / "restart"
    old_content, new_content = (random.Random(seed).randbytes(FILE_BYTES) for seed in (1, 2))
    writer_path.write_bytes(old_content)
    barrier = threading.Barrier(RANK_COUNT, lambda: overwrite_file(writer_path, new_content), 120)

    def list_wrong_offsets(rank: int) -> list[int]:
        offsets = list(generate_row_offsets(rank))
        wrong_offsets = []
        expected = old_content
        with open(reader_path, "rb", buffering=0) as file:
            for index, offset in enumerate(offsets):
                if index == len(offsets) // 2 + rank:
                    barrier.wait()
                    expected = new_content
                row = os.pread(file.fileno(), ROW_BYTES, offset)
                if row != expected[offset:offset + ROW_BYTES]:
                    wrong_offsets.append(offset)
        return wrong_offsets

    with concurrent.futures.ThreadPoolExecutor(RANK_COUNT) as executor:
        assert list(executor.map(list_wrong_offsets, range(RANK_COUNT))) == [[]] * RANK_COUNT

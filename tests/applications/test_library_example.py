"""examples/library_checkpoint.c, checked through a mount."""

from support.build import BINARY

PROGRAM = BINARY.parent / "library_checkpoint"
RANK_COUNT, ROW_COUNT, ROW_SIZE = 4, 100, 1001


def test_ranks_write_one_file(cluster):
    ranks = [cluster.start_process([PROGRAM, "/file", rank, RANK_COUNT], f"rank{rank}")
             for rank in range(RANK_COUNT)]
    assert [rank.wait(600) for rank in ranks] == [0] * RANK_COUNT
    assert (cluster.mount().path / "file").read_bytes() == b"".join(
        bytes([index % 256]) * ROW_SIZE for index in range(RANK_COUNT * ROW_COUNT))

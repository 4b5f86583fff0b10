"""A lost transaction of up to 64 writes, which overwrite a commit from after its first write."""

from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.test_lost_range_precision import list_unreadable_offsets, lose_transaction
from support.cluster import Cluster

FIRST_WRITE_OFFSET = 700


@pytest.mark.parametrize("offsets", [
    pytest.param(list(range(10, 320, 5)), id="one_pattern"),
    pytest.param([row + column for row in range(10, 320, 10) for column in (0, 2)], id="pairs"),
    pytest.param([row + column for row in range(310, 0, -15) for column in (0, 3, 6)],
                 id="descending_triples")])
def test_lost_overwrites_of_a_later_commit_are_unreadable(
        start_cluster: Callable[..., Cluster], offsets: list[int]) -> None:
    machines = Machines(start_cluster(lease="3s"), 2)
    path = machines.paths[1] / "new"
    path.write_bytes(b"o" * (FIRST_WRITE_OFFSET + 1))
    lose_transaction(machines, f"os.pwrite(descriptor, b'L', {FIRST_WRITE_OFFSET}); "
                     f"other = os.open('{path}', os.O_WRONLY); "
                     "os.pwrite(other, b's' * 400, 0); os.close(other); "
                     f"[os.pwrite(descriptor, b'L', offset) for offset in {offsets}]")
    assert [offset for offset in list_unreadable_offsets(machines)
            if offset != FIRST_WRITE_OFFSET] == sorted(offsets)

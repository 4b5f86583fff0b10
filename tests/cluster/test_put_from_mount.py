"""`leasefs put` with a source on a mount."""

from collections.abc import Callable

import pytest

from cluster.test_move_planning import mark_known_issue
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import wait_until


@pytest.mark.parametrize("is_writer_killed", [
    False, mark_known_issue(True, "put ignores the EIO of SEEK_DATA")])
def test_put_replaces_no_file_by_the_holes_of_a_crashed_writer(
        start_cluster: Callable[..., Cluster], is_writer_killed: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client, writer = cluster.start_client(), cluster.start_client()
    client.write_file("/checkpoint", b"o" * 3 * MIB)
    for offset in (0, 2 * MIB):
        client.write_file("/new", b"n" * MIB, offset)
    file = writer.open_file("/new", "w")
    file.write(MIB, b"n" * MIB)
    if is_writer_killed:
        writer.process.kill()
        wait_until(lambda: cluster.run_json_command("stat", "/new")["may_be_incomplete"],
                   "/new has an unreported loss")
    else:
        file.close()
    cluster.run_command("put", cluster.mount().path / "new", "/checkpoint", check=False)
    zero_count = client.read_file("/checkpoint").count(0)
    assert zero_count == 0

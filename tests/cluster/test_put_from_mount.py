"""`leasefs put` with a source on a mount."""

from collections.abc import Callable

import pytest

from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import wait_until


@pytest.mark.parametrize("uses_stdin", [False, True])
@pytest.mark.parametrize("is_writer_killed", [False, True])
def test_put_replaces_no_file_by_the_holes_of_a_crashed_writer(
        start_cluster: Callable[..., Cluster], is_writer_killed: bool, uses_stdin: bool) -> None:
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
    source_path = cluster.mount().path / "new"
    with source_path.open("rb") as source:
        result = cluster.run_command("put", "-" if uses_stdin else source_path, "/checkpoint",
                                     stdin=source, check=not is_writer_killed)
    assert ("may be incomplete" in result.stderr) == is_writer_killed
    matching_count = client.read_file("/checkpoint").count(b"o" if is_writer_killed else b"n")
    assert matching_count == 3 * MIB

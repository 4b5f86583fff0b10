"""A library client loses writes because another program fills the disks of the data servers."""

import contextlib
import errno
import subprocess

import pytest

from cluster.workloads import MIB, generate_bytes
from support.client import ClientError
from support.loop_disk import LoopDisk, has_loop_devices

pytestmark = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")


# With few writes, the commit that the rename requests is the first to fail.
@pytest.mark.parametrize("write_count", [4, 255])
def test_file_that_lost_writes_to_full_disks_replaces_no_other(cluster, request, write_count):
    nodes = cluster.list_nodes("ds")
    for node in nodes:
        cluster.wipe_disk(node)
        disk = LoopDisk(cluster.directory / f"{node}.image", cluster.get_disk_path(node), 512 * MIB)
        request.addfinalizer(disk.remove)
        cluster.start_node(node)
    cluster.wait_until_healthy()
    client = cluster.start_client()
    client.write_file("/state", b"old")
    writer = cluster.start_client("writer", cluster.write_client_config(operation_timeout="10s"))
    file = writer.open_file("/state.tmp", "w")
    data = generate_bytes(MIB)
    file.write(0, data)
    file.sync()
    for node in nodes:
        subprocess.run(["fallocate", "-l", "1G", cluster.get_disk_path(node) / "filler"])
    expected_size = MIB
    with contextlib.suppress(ClientError):
        for _ in range(write_count):
            file.write(expected_size, data)
            expected_size += MIB
    # The writes are saved if the servers measure their free space before they run out of it.
    try:
        client.rename_file("/state.tmp", "/state")
    except ClientError as error:
        assert error.errno == errno.EIO
        expected_size = len(b"old")
    assert client.get_size("/state") == expected_size

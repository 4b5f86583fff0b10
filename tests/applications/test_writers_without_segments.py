"""A mount that ends while a program has a file open for writing, but no write segment."""

import contextlib
import subprocess
import sys

import pytest

from applications.marks import needs_shared_mappings
from support.processes import wait_until

DEFAULT_EVICTION_TIMEOUT_SECONDS = 120
STORE_AND_WAIT = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:] = b"N" * len(mapping)
print(flush=True)
sys.stdin.read()
"""


@needs_shared_mappings
@pytest.mark.parametrize("is_lease_expired", [True, False])
def test_file_with_lost_stores_replaces_no_other_after_a_recall(cluster, is_lease_expired):
    client, mount = cluster.start_client(), cluster.mount()
    client.write_file("/state", b"old")
    client.write_file("/state.tmp", bytes(4096))
    writer = cluster.start_process([sys.executable, "-c", STORE_AND_WAIT, mount.path / "state.tmp"],
                                   "job", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    with client.open_file("/state.tmp", "w") as file:
        file.append(b"trailer")
    mount.process.kill()
    if is_lease_expired:
        wait_until(lambda: client.get_attributes("/state.tmp")["open_transaction_count"] == 0,
                   "the mount's lease ends", timeout=2 * DEFAULT_EVICTION_TIMEOUT_SECONDS)
    with contextlib.suppress(OSError):
        client.rename_file("/state.tmp", "/state")
    assert client.read_file("/state").count(0) == 0


def test_file_of_a_crashed_writer_replaces_no_other_after_an_earlier_expiry(start_cluster):
    cluster = start_cluster(lease="4s")
    client, writer = cluster.start_client(), cluster.start_client("writer")
    client.write_file("/state", b"old")
    file = writer.open_file("/state.tmp", "w")
    file.write(0, b"first half")
    file.sync()
    cluster.run_command("evict", writer.client_id)
    wait_until(lambda: not client.get_attributes("/state.tmp")["may_be_incomplete"],
               "the writer reports that it has lost nothing")
    wait_until(lambda: cluster.run_json_command("layout", "/state.tmp")["holders"],
               "the writer has reopened the file")
    writer.process.kill()
    with contextlib.suppress(OSError):
        client.rename_file("/state.tmp", "/state")
    assert client.read_file("/state") == b"old"


def test_writer_renames_its_open_file_directly_after_an_eviction(cluster):
    writer = cluster.start_client()
    writer.write_file("/state", b"old")
    with writer.open_file("/state.tmp", "w") as file:
        file.write(0, b"new")
        file.sync()
        cluster.run_command("evict", writer.client_id)
        writer.rename_file("/state.tmp", "/state")
    assert writer.read_file("/state") == b"new"


@pytest.mark.parametrize("source", ["/directory", "/directory/file"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_rename_flushes_a_writer_without_a_segment_after_a_failover(
        start_cluster, source: str, is_killed: bool) -> None:
    cluster = start_cluster(lease="6s")
    client, writer = cluster.start_client(), cluster.start_client("writer")
    cluster.run_command("mkdir", "/directory")
    writer.open_file("/directory/file", "w").write(0, b"head")
    with client.open_file("/directory/file", "w") as file:
        file.append(b"trailer")
    cluster.kill_nodes(cluster.get_active_metadata_server())
    for process in (client, writer):
        process.get_attributes(source)
    if is_killed:
        writer.process.kill()
    with pytest.raises(OSError, match="incomplete") if is_killed else contextlib.nullcontext():
        client.rename_file(source, "/target")

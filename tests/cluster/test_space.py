"""Full servers, and the return of space."""

import concurrent.futures
import errno
import itertools
import json
import random

import pytest

from cluster.workloads import MIB, ExpectedFiles, generate_bytes
from support.client import ClientError
from support.processes import get_resident_bytes, wait_until
from support.protocol import Protocol


def test_full_server_sends_writes_elsewhere(start_cluster):
    # New files avoid a server that has far less free space than the others.
    cluster = start_cluster(capacity="512MiB")
    cluster.reconfigure_node("ds0", capacity="32MiB")
    client = cluster.start_client()
    client.write_file("/file", b"")
    placement = Protocol(client).describe_placement("/file")
    assert "ds0" in [server["name"] for stripe in placement for server in stripe]
    files = ExpectedFiles(cluster)
    files.write_range("/file", 0, 200 * MIB)
    assert cluster.get_disk_usage("ds0") <= 48 * MIB
    files.verify_without_each_server()


def test_full_cluster_gives_enospc_and_recovers_on_delete(start_cluster):
    cluster = start_cluster(capacity="64MiB")
    files = ExpectedFiles(cluster)
    with pytest.raises(ClientError) as caught:
        for index in range(20):
            files.write_range(f"/file{index}", 0, 16 * MIB)
    assert caught.value.errno == errno.ENOSPC, caught.value
    assert len(files.contents) >= 4, "less than half of the capacity was usable"
    files.verify_files()
    client = cluster.start_client()
    for path in [f"/file{index}", *list(files.contents)[1:]]:
        client.remove_file(path)
        files.contents.pop(path, None)
    cluster.wait_for_status(
        lambda status: all(server["used_bytes"] < 32 * MIB for server in status["data_servers"]),
        "the space is free")
    files.write_range("/after", 0, 16 * MIB)
    files.verify_without_each_server()


def test_compaction_reclaims_overwritten_and_truncated_data(cluster):
    files = ExpectedFiles(cluster)
    for index in range(10):
        files.write_range("/file", index, 32 * MIB)
    wait_until(lambda: cluster.get_disk_usage() < 2 * 2 * 32 * MIB, "overwritten data is freed")
    files.verify_files()
    with cluster.start_client().open_file("/file", "w") as file:
        file.truncate(MIB + 1)
    del files.contents["/file"][MIB + 1:]
    wait_until(lambda: cluster.get_disk_usage() < 16 * MIB, "truncated data is freed")
    files.verify_without_each_server()


def test_compaction_keeps_every_byte_through_overwrites_and_kills(start_cluster):
    cluster = start_cluster(data_servers=3)
    files = ExpectedFiles(cluster)
    for _ in range(6):
        files.write_files(count=4, size=random.randrange(6 * MIB, 12 * MIB))
    live_size = 2 * sum(map(len, files.contents.values()))
    initial_file_names = cluster.list_disk_files("ds0")
    wait_until(lambda: cluster.list_disk_files("ds0") != initial_file_names, "compaction starts")
    for node in cluster.list_nodes("ds"):
        cluster.kill_nodes(node)
        cluster.start_node(node)
        for path in files.contents:
            files.write_range(path, random.randrange(5 * MIB), random.randrange(MIB))
    wait_until(lambda: files.verify_files() or cluster.get_disk_usage() < 2.5 * live_size,
               "compaction ends")
    files.verify_without_each_server()


def test_write_and_delete_cycles_leave_disk_memory_and_etcd_flat(start_cluster, is_soak):
    cluster = start_cluster(snapshot_entries=50)
    data = generate_bytes(6 * MIB)
    cycle_numbers = itertools.count()

    def run_cycles(count):
        for cycle in itertools.islice(cycle_numbers, count):
            client = cluster.start_client()
            client.write_file(f"/checkpoint{cycle}", data)
            client.remove_file(f"/checkpoint{cycle}")
            client.disconnect()
        wait_until(lambda: cluster.get_disk_usage() < MIB, "the disks are empty")
        return {node: get_resident_bytes(cluster.get_pid(node))
                for node in cluster.list_nodes("ds") + cluster.list_nodes("mds")}

    memory_before = run_cycles(100)
    memory_after = run_cycles(2000 if is_soak else 100)
    for node, resident_bytes in memory_after.items():
        assert resident_bytes < 1.25 * memory_before[node] + 16 * MIB, node

    def list_keys():
        return json.loads(
            cluster.run_etcdctl("get", "", "--prefix", "--keys-only", "-w=json").stdout)

    wait_until(lambda: list_keys()["count"] < 200, "a snapshot trims the journal to 200 keys")
    old_read = cluster.run_etcdctl("get", "any", f"--rev={list_keys()['header']['revision'] // 2}")
    assert "compacted" in old_read.stderr


def test_removals_that_a_failover_interrupts_leave_no_orphans(start_cluster):
    """The periodic listing of a data server would need a minute to cover this many files."""
    cluster = start_cluster(data_servers=2, is_partitionable=True)
    clients = [cluster.start_client() for _ in range(16)]
    paths = [f"/file{index}" for index in range(800)]

    def write_files(rank):
        for path in paths[rank::len(clients)]:
            clients[rank].write_file(path, b"data")

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(write_files, range(len(clients))))
    active_server = cluster.get_active_metadata_server()
    with cluster.firewall.partition([active_server], ["ds0"]):
        for path in paths[::100]:
            clients[0].remove_file(path)
        cluster.kill_nodes(active_server)
        cluster.wait_until_healthy()
        cluster.wait_for_server_state("ds0", "up")
        cluster.run_command("fsck")

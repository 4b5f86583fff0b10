"""The metadata stops growing before etcd is full, and a full etcd recovers by itself."""

import errno
import itertools

import pytest

from cluster.workloads import ExpectedFiles
from support.client import ClientError, encode_bytes, make_location
from support.metrics import fetch_metrics
from support.processes import wait_until

MIB = 1 << 20
QUOTA = 32 * MIB


def lower_quota(cluster):
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    for node in cluster.list_nodes("etcd"):
        with open(cluster.directory / node / "config.toml", "a") as config:
            config.write(f"quota = {QUOTA}\n")
        cluster.stop_node(node)
        cluster.start_node(node)
        cluster.wait_until_etcd_is_healthy()
    cluster.start_all_nodes()
    wait_until(lambda: get_gauge(cluster, "etcd_quota_bytes") == QUOTA, "the quota is known")


@pytest.fixture
def small_cluster(cluster):
    """Its etcd has a quota of QUOTA."""
    lower_quota(cluster)
    return cluster


def get_gauge(cluster, name):
    return fetch_metrics(cluster, cluster.get_active_metadata_server())[f"leasefs_metadata_{name}"]


def read_metadata_logs(cluster):
    return "".join(map(cluster.read_log, cluster.list_nodes("mds")))


def put_foreign_key(cluster, key):
    return cluster.run_etcdctl("put", key, input="x" * MIB).returncode == 0


def create_large_inode(client, path):
    client.write_file(path, b"")
    client.call_library("SetExtendedAttribute", request={
        "location": make_location(path), "name": encode_bytes("user.a"),
        "value": encode_bytes("x" * 60_000)})


def test_cluster_with_three_times_the_limit_starts_and_saves_snapshots(cluster):
    """As after an earlier release, whose journal has filled etcd's quota."""
    files = ExpectedFiles(cluster).write_files(count=1)
    client = cluster.start_client()
    paths = [f"/large{index}" for index in range(QUOTA // 4 * 3 // 60_000)]
    for path in paths:
        create_large_inode(client, path)
    for index in range(8):
        assert put_foreign_key(cluster, f"foreign/{index}")
    snapshot_count = read_metadata_logs(cluster).count("saved journal snapshot")
    lower_quota(cluster)
    files.verify_files()
    wait_until(lambda: read_metadata_logs(cluster).count("saved journal snapshot") > snapshot_count,
               "a snapshot is saved")
    with pytest.raises(ClientError, match="metadata is full"):
        client.write_file("/new", b"")
    for path in paths:
        client.remove_file(path)
    wait_until(lambda: get_gauge(cluster, "namespace_bytes") < MIB, "the files are deleted")
    files.verify_files()


def test_growth_is_refused_while_everything_else_works(small_cluster, work_directory):
    cluster = small_cluster
    files = ExpectedFiles(cluster).write_files(count=1)
    client = cluster.start_client()
    client.make_directory("/tree")
    with pytest.raises(ClientError, match="metadata is full") as caught:
        for index in range(2000):
            client.write_file(f"/tree/{index}", b"")
            client.call_library("SetExtendedAttribute", request={
                "location": make_location(f"/tree/{index}"), "name": encode_bytes("user.a"),
                "value": encode_bytes("x" * 24_000)})
    assert caught.value.errno == errno.ENOSPC
    for method, request in [
            ("MakeNode", {"location": make_location("/directory"), "mode": 0o40755}),
            ("Link", {"source": make_location("/file0"), "target": make_location("/link")}),
            ("SetExtendedAttribute", {"location": make_location("/file0"),
                                      "name": encode_bytes("user.a"), "value": ""})]:
        with pytest.raises(ClientError, match="metadata is full"):
            client.call_library(method, request=request)
    assert get_gauge(cluster, "space_refusals_total") == 4
    wait_until(lambda: get_gauge(cluster, "namespace_bytes") >= get_gauge(
        cluster, "namespace_limit_bytes") == QUOTA / 4, "the gauges show the limit")

    # The successor derives the same size from a snapshot and the journal.
    wait_until(lambda: "saved journal snapshot" in read_metadata_logs(cluster), "a snapshot")
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    cluster.start_all_nodes()
    wait_until(lambda: get_gauge(cluster, "etcd_quota_bytes") == QUOTA, "the quota is known")
    with pytest.raises(ClientError, match="metadata is full"):
        client.write_file("/new", b"")
    files.verify_files()
    client.write_file("/tree/0", b"data")
    client.rename_file("/tree/0", "/renamed")
    cluster.run_command("metadata", "backup", "--config", cluster.directory / "mds0/config.toml",
                        work_directory / "backup")
    for index in range(1, 4):
        client.remove_file(f"/tree/{index}")
    client.write_file("/new", b"")
    assert "NOSPACE" not in read_metadata_logs(cluster)


def test_alarm_from_old_revisions_is_named_and_cleared(small_cluster):
    cluster = small_cluster
    files = ExpectedFiles(cluster).write_files(count=1)
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    while "NOSPACE" not in cluster.run_etcdctl("alarm", "list").stdout:
        while put_foreign_key(cluster, "foreign"):
            pass
    cluster.start_all_nodes()
    files.verify_files()
    cluster.start_client().write_file("/new", b"data")
    assert "etcd has reached its quota" in read_metadata_logs(cluster)
    assert not cluster.run_etcdctl("alarm", "list").stdout


def test_alarm_from_live_keys_ends_when_they_are_deleted(small_cluster):
    cluster = small_cluster
    files = ExpectedFiles(cluster).write_files(count=1)
    keys = (f"foreign/{index}" for index in itertools.count())
    while "with a higher `quota`" not in read_metadata_logs(cluster):
        put_foreign_key(cluster, next(keys))
    wait_until(lambda: cluster.run_etcdctl("del", "--prefix", "foreign/").returncode == 0,
               "the keys are deleted")
    files.verify_files()
    wait_until(lambda: get_gauge(cluster, "etcd_used_bytes") < QUOTA / 2, "etcd has room")
    cluster.start_client().write_file("/new", b"data")

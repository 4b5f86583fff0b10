"""What the metadata server knows of uncommitted writes decides which rewrite allows a rename."""

import time
from collections.abc import Callable

import pytest

from support.client import ClientError
from support.cluster import Cluster
from support.processes import pause_process, wait_until


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(data_servers=2, lease="3s")
    cluster.run_command("put", "-", "/state", input="old")
    return cluster


def try_rename(cluster: Cluster) -> bool:
    return cluster.run_command("mv", "/new", "/state", check=False).returncode == 0


def wait_for_abort(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_json_command("stat", "/new")["open_transaction_count"] == 0,
               "the metadata server aborts the writers")


@pytest.mark.parametrize("repair", ["rewrite", "truncate"])
def test_rewrite_must_reach_the_lost_tail(cluster: Cluster, repair: str) -> None:
    writer = cluster.start_client("writer")
    writer.open_file("/new", "w").write(4, b"LOST")
    writer.process.kill()
    cluster.kill_nodes(cluster.get_active_metadata_server())
    wait_for_abort(cluster)
    client = cluster.start_client()
    client.write_file("/new", b"head")
    assert not try_rename(cluster)
    with client.open_file("/new", "w") as file:
        if repair == "truncate":
            file.truncate(0)
        file.write(0, b"headtail" if repair == "rewrite" else b"new")
    assert try_rename(cluster)


@pytest.mark.parametrize("offset", [0, 4])
def test_truncate_withdraws_a_notice(cluster: Cluster, offset: int) -> None:
    writer = cluster.start_client("writer")
    file = writer.open_file("/new", "w")
    file.write(100, b"truncated")
    file.truncate(0)
    file.write(offset, b"LOST")
    writer.process.kill()
    wait_for_abort(cluster)
    cluster.start_client().write_file("/new", b"head")
    assert try_rename(cluster) == (offset == 0)


def test_write_after_the_truncate_of_another_client_is_announced(cluster: Cluster) -> None:
    client, writer = cluster.start_client(), cluster.start_client("writer")
    client.write_file("/new", b"previous content")
    file = writer.open_file("/new", "w")
    with client.open_file("/new", "w") as truncating_file:
        truncating_file.truncate(0)
    file.write(4, b"LOST")
    writer.process.kill()
    wait_for_abort(cluster)
    client.write_file("/new", b"head")
    assert not try_rename(cluster)


def test_tail_that_is_lost_in_a_metadata_outage_needs_a_rewrite(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="5s")
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    file.write(4, b"LOST")
    writer.process.kill()
    cluster.start_nodes(["mds0"])
    wait_for_abort(cluster)
    cluster.start_client().write_file("/new", b"head")
    assert not try_rename(cluster)


@pytest.mark.parametrize("is_abort_first", [False, True])
def test_known_lost_ranges_do_not_hide_a_crashed_writer(cluster: Cluster,
                                                        is_abort_first: bool) -> None:
    crashing, aborting = cluster.start_client("crashing"), cluster.start_client("aborting")
    crashing.open_file("/new", "w").write(0, b"LOST")
    file = aborting.open_file("/new", "w")
    file.write(4, b"LOST")
    client = cluster.start_client()
    steps = [file.abort, crashing.process.kill]
    for abort_count, run_step in enumerate(steps if is_abort_first else reversed(steps), 1):
        run_step()
        wait_until(lambda: client.get_attributes("/new")["lost_transaction_count"] >= abort_count,
                   "the metadata server records the abort")
    client.write_file("/new", b"tail", 4)
    assert not try_rename(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an evicted library client sends no abort with its lost ranges")
def test_another_client_may_repeat_the_writes_of_an_evicted_one(cluster: Cluster) -> None:
    client, writer = cluster.start_client(), cluster.start_client("writer")
    client.write_file("/new", b"head")
    file = writer.open_file("/new", "w")
    file.write(4, b"tail")
    cluster.run_command("evict", writer.client_id)
    with pytest.raises(ClientError):
        file.close()
    client.write_file("/new", b"tail", 4)
    assert try_rename(cluster)


@pytest.mark.parametrize("restarted_names", [[], ["ds0"], ["ds1"], ["ds0", "ds1"]])
def test_relayed_notice_survives_data_server_restarts(start_cluster: Callable[..., Cluster],
                                                      restarted_names: list[str]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="8s")
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0", *restarted_names[:1])
    file.write(4, b"LOST")
    writer.process.kill()
    cluster.kill_nodes(*restarted_names[1:])
    cluster.start_nodes(["mds0", *restarted_names])
    wait_for_abort(cluster)
    client = cluster.start_client()
    client.write_file("/new", b"head")
    assert not try_rename(cluster)
    client.write_file("/new", b"tail", 4)
    assert try_rename(cluster)


def test_relayed_notices_of_several_files_survive_repeated_restarts(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, lease="8s")
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    paths = ["/first", "/second", "/new"]
    files = [writer.open_file(path, "w") for path in paths]
    cluster.kill_nodes("mds0")
    for file in files:
        file.write(4, b"LOST")
    writer.process.kill()
    data_servers = cluster.list_nodes("ds")
    cluster.kill_nodes(*data_servers)
    cluster.start_nodes(data_servers)
    time.sleep(1)  # The servers load their notices, and cannot forward them.
    cluster.kill_nodes(*data_servers)
    cluster.start_nodes(["mds0", *data_servers])
    wait_for_abort(cluster)
    client = cluster.start_client()
    for path in paths:
        client.write_file(path, b"head")
        assert cluster.run_command("mv", path, "/state", check=False).returncode != 0
        client.write_file(path, b"tail", 4)
        cluster.run_command("mv", path, "/state")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="no server has the notice when the writer's lease expires")
@pytest.mark.parametrize("is_notice_relayed", [False, True])
def test_lost_tail_needs_a_rewrite_after_a_long_outage_of_all_mirrors(
        start_cluster: Callable[..., Cluster], is_notice_relayed: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="5s")
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0", "ds0", *([] if is_notice_relayed else ["ds1"]))
    file.write(4, b"LOST")
    writer.process.kill()
    cluster.kill_nodes(*(["ds1"] if is_notice_relayed else []))
    cluster.start_nodes(["mds0"])
    wait_for_abort(cluster)
    cluster.start_nodes(["ds0", "ds1"])
    cluster.wait_until_healthy()
    cluster.start_client().write_file("/new", b"head")
    assert not try_rename(cluster)


@pytest.mark.parametrize("paused_name", ["ds0", "ds1"])  # At least one of them is a mirror.
def test_notice_that_is_forwarded_after_a_truncate_is_ignored(
        start_cluster: Callable[..., Cluster], paused_name: str) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, lease="8s")
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    file.write(100, b"tail")
    with pause_process(cluster.get_pid(paused_name)):
        cluster.start_node("mds0")
        file.sync()
        file.truncate(0)
    cluster.wait_until_healthy()
    file.write(0, b"LOST")
    writer.process.kill()
    wait_for_abort(cluster)
    assert not try_rename(cluster)
    cluster.start_client().write_file("/new", b"head")
    assert try_rename(cluster)

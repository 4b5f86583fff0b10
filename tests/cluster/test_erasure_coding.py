"""Erasure-coded files on real processes: the option, failures and the operator's commands."""

import errno
import os

import pytest

from cluster.workloads import MIB, assert_same_bytes, generate_bytes, run_benchmark
from support.cluster import get_server_status

ENABLING_VARIABLE = "LEASEFS_TEST_ERASURE_CODING"


@pytest.fixture
def start_coded_cluster(start_cluster, monkeypatch):
    monkeypatch.setenv(ENABLING_VARIABLE, "1")

    def start(data_servers, scheme="4+2", **options):
        cluster = start_cluster(data_servers=data_servers, **options)
        cluster.run_command("mkdir", "/coded", "--erasure-coding", scheme, "--stripe-unit=1M")
        return cluster

    return start


def get_error(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode != 0
    return result.stdout + result.stderr


def read_file(cluster, path, local_path):
    cluster.run_command("get", path, local_path)
    return local_path.read_bytes()


def list_holders(cluster, path):
    return cluster.run_json_command("layout", path)["stripes"][0]["servers"]


def test_erasure_coding_is_refused_unless_it_is_enabled(start_cluster, monkeypatch):
    monkeypatch.delenv(ENABLING_VARIABLE, raising=False)
    cluster = start_cluster(data_servers=4)
    mount = cluster.mount()
    for command in (["mkdir", "/coded"], ["put", __file__, "/file"], ["striping", "set", "/"],
                    ["striping", "set", mount.path], ["bench", "checkpoint", "--clients=1"]):
        assert "erasure coding is not available" in get_error(cluster, *command,
                                                              "--erasure-coding=2+2")
    assert os.listdir(mount.path) == []


def test_scheme_is_checked_inherited_and_replaced_by_mirrors(start_coded_cluster):
    cluster = start_coded_cluster(6)
    for flags, message in (("--erasure-coding=8", "not K+M"),
                           ("--erasure-coding=4+1", "2 to 4 parity shards"),
                           ("--erasure-coding=4+2 --mirrors=2", "exclude each other"),
                           ("--erasure-coding=8+2", "need 10 data servers")):
        assert message in get_error(cluster, "mkdir", "/refused", *flags.split())
        assert message in get_error(cluster, "striping", "set", "/coded", *flags.split())
    mount = cluster.mount()
    (mount.path / "coded/inner").mkdir()
    (mount.path / "coded/inner/shards").write_bytes(b"1")
    cluster.run_command("striping", "set", "/coded/inner", "--mirrors=3")
    (mount.path / "coded/inner/mirrors").write_bytes(b"2")
    for command in (["layout"], ["striping", "show"]):
        assert cluster.run_json_command(*command, "/coded/inner/shards")["erasure_coding"] == "4+2"
        assert cluster.run_json_command(*command, "/coded/inner/mirrors")["mirror_count"] == 3
    mirrored_space, coded_space = os.statvfs(mount.path), os.statvfs(mount.path / "coded")
    assert coded_space.f_blocks == pytest.approx(mirrored_space.f_blocks * 4 / 3, rel=0.01)


@pytest.mark.parametrize("pattern", ["segmented", "strided", "grid"])
def test_checkpoint_through_a_mount_is_verified(start_coded_cluster, pattern):
    cluster = start_coded_cluster(10)
    run_benchmark(cluster, "checkpoint", "--erasure-coding=8+2", "--clients=8", "--size=64M",
                  f"--pattern={pattern}", "--mount", cluster.mount().path)


def test_writer_survives_two_failures_and_its_file_two_more(start_coded_cluster, tmp_path):
    cluster = start_coded_cluster(8, repair_delay="1s")
    content = generate_bytes(24 * MIB + 123)
    file = cluster.start_client().open_file("/coded/file", "w")
    file.write(0, content[:8 * MIB])
    file.sync()
    file.write(8 * MIB, content[8 * MIB:16 * MIB])
    holders = list_holders(cluster, "/coded/file")
    cluster.kill_nodes(holders[0], holders[5])
    file.write(16 * MIB, content[16 * MIB:])
    file.close()
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0, "the rebuild")
    cluster.run_command("fsck")
    cluster.kill_nodes(holders[1], holders[2])
    assert_same_bytes(read_file(cluster, "/coded/file", tmp_path / "copy"), content, "the file")


def test_three_empty_disks_give_an_error_and_never_other_bytes(start_coded_cluster):
    cluster = start_coded_cluster(6)
    mount = cluster.mount()
    (mount.path / "coded/file").write_bytes(generate_bytes(MIB))
    nodes = list_holders(cluster, "/coded/file")[:3]
    cluster.kill_nodes(*nodes)
    for node in nodes:
        cluster.wipe_disk(node)
    cluster.start_nodes(nodes)
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] > 0, "a degraded stripe")
    with pytest.raises(OSError) as failure:
        (mount.path / "coded/file").read_bytes()
    assert failure.value.errno == errno.EIO
    assert "stripe 0" in get_error(cluster, "fsck")


def test_drain_and_rebalance_move_shards(start_coded_cluster, tmp_path):
    cluster = start_coded_cluster(7)
    content = generate_bytes(28 * MIB)
    (tmp_path / "source").write_bytes(content)
    cluster.run_command("put", tmp_path / "source", "/coded/file")
    stored_bytes = cluster.run_json_command("stat", "--stored", "/coded/file")["stored_bytes"]
    assert len(content) < stored_bytes < 1.1 * len(content)
    cluster.run_command("drain", "--wait", "ds0")
    assert get_server_status(cluster.get_status(), "ds0")["replica_count"] == 0
    cluster.run_command("undrain", "ds0")
    cluster.run_command("rebalance", "--wait")
    assert get_server_status(cluster.get_status(), "ds0")["replica_count"] >= 5
    cluster.run_command("scrub", "--wait")
    cluster.run_command("fsck")
    cluster.kill_nodes("ds1", "ds2")
    assert_same_bytes(read_file(cluster, "/coded/file", tmp_path / "copy"), content, "the file")


def test_quota_counts_the_bytes_of_the_file(start_coded_cluster):
    cluster = start_coded_cluster(6)
    cluster.run_command("quota", "set", "--directory", "/coded", "--bytes=16M")
    path = cluster.mount().path / "coded/file"
    path.write_bytes(generate_bytes(15 * MIB))
    with pytest.raises(OSError) as failure:
        path.with_name("other").write_bytes(generate_bytes(2 * MIB))
    assert failure.value.errno == errno.EDQUOT

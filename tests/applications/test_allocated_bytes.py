"""The usage and st_blocks of files, after overwrites under a quota and after stores."""

import array
import mmap
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster

MIB = 1 << 20
StartCluster = Callable[..., Cluster]


def parametrize_trigger(name: str, reason: str,
                        raises: type[Exception] = AssertionError) -> pytest.MarkDecorator:
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=pytest.mark.xfail(
        strict=True, raises=raises, reason=reason))])


def get_used_bytes(cluster: Cluster) -> int:
    quotas = cluster.run_json_command("quota", "show", "--directory", "/project")["quotas"]
    return quotas[0]["used_bytes"]


def store_file(path: Path, data: bytes) -> None:
    with open(path, "w+b") as file:
        file.truncate(len(data))
        with mmap.mmap(file.fileno(), len(data)) as mapping:
            mapping[:] = data
            mapping.flush()


@parametrize_trigger("has_quota", "overwrites use up the quota grant only at the metadata server")
def test_archive_has_a_file_that_was_rewritten_under_a_quota(
        start_cluster: StartCluster, has_quota: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    path, other_path = (cluster.mount().path / "project/file" for _ in range(2))
    path.parent.mkdir()
    if has_quota:
        cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "64M")
    path.write_bytes(os.urandom(24 * MIB))
    data = os.urandom(MIB)
    with open(path, "r+b", buffering=0) as file:
        file.write(os.urandom(24 * MIB))
        with open(other_path, "r+b", buffering=0) as other_file:
            os.pwrite(other_file.fileno(), b"trailer", 60 * MIB)
        # Spans the recall of the grant, without an idle period that would start a commit.
        for _ in range(30):
            os.pwrite(file.fileno(), data[:4096], 0)
            time.sleep(0.05)
        os.fsync(file.fileno())
        file.truncate(0)
        file.truncate(len(data))
        os.pwrite(file.fileno(), data, 0)
    assert other_path.read_bytes() == data
    archive = subprocess.check_output(["tar", "--sparse", "-c", "-C", other_path.parent, "file"])
    archived_data = subprocess.check_output(["tar", "-xO"], input=archive)
    is_intact = archived_data == data
    assert is_intact, (f"{archived_data.count(0)} of {len(data)} archived bytes are zeros; "
                       f"st_blocks={path.stat().st_blocks}, used_bytes={get_used_bytes(cluster)}")


@parametrize_trigger("is_mapped", "a write-back leaves each stored zero byte as a hole", OSError)
def test_completely_stored_file_can_be_overwritten_at_its_quota(
        start_cluster: StartCluster, is_mapped: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    path = cluster.mount().path / "project/file"
    path.parent.mkdir()
    cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "4M")
    (store_file if is_mapped else Path.write_bytes)(path, os.urandom(4 * MIB))
    with open(path, "r+b", buffering=0) as file:
        assert file.write(os.urandom(MIB // 4)) == MIB // 4


@parametrize_trigger("is_mapped", "a write-back makes an extent of each run of changed bytes",
                     OSError)
def test_array_of_small_integers_fits_an_index_of_its_own_size(
        start_cluster: StartCluster, is_mapped: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, index_memory="64M")
    path = cluster.mount().path / "file"
    data = array.array("i", range(1, 129)).tobytes() * (64 * MIB // 512)
    (store_file if is_mapped else Path.write_bytes)(path, data)
    is_intact = path.read_bytes() == data
    assert is_intact

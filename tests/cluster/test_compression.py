"""Compressed files on a running cluster."""

import os
import random

import numpy
import pytest

from cluster.workloads import MIB, ExpectedFiles, assert_same_bytes, run_benchmark
from support.metrics import fetch_metrics
from support.processes import wait_until

FILE_SIZE = 12 * MIB


def generate_field(size):
    """Returns smooth, noisy, big-endian values that compress to about half."""
    count = size // 4
    noise = numpy.random.default_rng(random.getrandbits(64)).random(count) / 32
    return (280 + 20 * numpy.sin(numpy.arange(count) / 2500) + noise).astype(">f4").tobytes()


def sum_metric(cluster, name):
    return sum(fetch_metrics(cluster, node)[f"leasefs_data_{name}_total"]
               for node in cluster.list_nodes("ds"))


def get_stored_bytes(cluster, path):
    return cluster.run_json_command("stat", "--stored", path)["stored_bytes"]


def test_directory_selects_compression_and_commands_show_both_sizes(cluster):
    mount = cluster.mount()
    data = b"odd" + generate_field(FILE_SIZE)
    for mode in ("always", "never"):
        cluster.run_command("mkdir", f"/{mode}", "--compression", mode.capitalize())
        (mount.path / mode / "run").mkdir()
        (mount.path / mode / "run/file").write_bytes(data)
        assert cluster.run_json_command("layout", f"/{mode}/run/file")["compression"] == mode
    assert cluster.run_command("mkdir", "/x", "--compression", "zip", check=False).returncode != 0

    assert get_stored_bytes(cluster, "/never/run/file") > len(data)
    assert get_stored_bytes(cluster, "/always/run/file") < 0.6 * len(data)
    usage = cluster.run_json_command("du", "--stored")
    assert usage["size_bytes"] == 2 * len(data)
    assert 1.2 * len(data) < usage["stored_bytes"] < 1.7 * len(data)
    assert sum(row["logical_bytes"] for row in cluster.get_status()["data_servers"]) \
        == 4 * len(data)
    assert sum_metric(cluster, "original_written_bytes") >= 4 * len(data)
    assert sum_metric(cluster, "written_bytes") < 0.8 * sum_metric(cluster,
                                                                   "original_written_bytes")

    path = cluster.mount().path / "always/run/file"
    assert path.stat().st_size == len(data)
    assert_same_bytes(path.read_bytes(), data, "the whole file")
    assert sum_metric(cluster, "read_bytes") < 0.7 * sum_metric(cluster, "original_read_bytes")
    with open(cluster.mount().path / "always/run/file", "rb", buffering=0) as file:
        for _ in range(200):
            offset, length = random.randrange(len(data)), int(2 ** random.uniform(0, 19))
            assert_same_bytes(os.pread(file.fileno(), length, offset), data[offset:offset + length],
                              f"{length} bytes at {offset}")


def write_compressed_files(cluster, count):
    files = ExpectedFiles(cluster)
    client = cluster.start_client()
    for index in range(count):
        for offset, size in [(0, FILE_SIZE), (MIB + 777, 3 * MIB)]:
            data = generate_field(size)
            client.write_file(f"/model/file{index}", data, offset)
            files.record_write(f"/model/file{index}", offset, data)
    client.disconnect()
    return files


def test_compressed_files_survive_corruption_drain_and_a_lost_disk(start_cluster):
    cluster = start_cluster(data_servers=4)
    cluster.run_command("mkdir", "/model", "--compression", "always")
    files = write_compressed_files(cluster, 2)
    cluster.run_command("fsck")
    cluster.stop_node("ds0")
    assert cluster.flip_bits("ds0", lambda data: range(100_000, len(data), 200_000))
    cluster.start_node("ds0")
    cluster.wait_until_healthy()
    result = cluster.run_json_command("scrub", "--wait")
    assert result["corrupt_count"] > 0
    cluster.run_command("drain", "--wait", "ds1")
    cluster.wipe_disk("ds2")
    cluster.start_node("ds2")
    files.verify_without_each_server()
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0
    wait_until(lambda: cluster.get_disk_usage() < 0.7 * 4 * FILE_SIZE, "all copies are compressed")


@pytest.mark.parametrize("pattern", ["segmented", "strided", "grid"])
def test_benchmark_verifies_a_data_file(cluster, work_directory, pattern):
    data_path = work_directory / "field.bin"
    data_path.write_bytes(generate_field(2 * MIB) + b"odd")
    cluster.run_command("mkdir", "/model", "--compression", "always")
    result = run_benchmark(cluster, "checkpoint", "--data-file", data_path, "--size", "48M",
                           "--clients", 4, "--pattern", pattern, "--read-pattern", "strided",
                           "--directory", "/model/run")
    assert result["data"] == "field.bin"
    ratio = sum_metric(cluster, "original_written_bytes") / sum_metric(cluster, "written_bytes")
    assert 1.7 < ratio < 3, "repetitions of the file must gain nothing"
    assert result["stored_bytes"] == pytest.approx(result["size_bytes"] / ratio, rel=0.25)

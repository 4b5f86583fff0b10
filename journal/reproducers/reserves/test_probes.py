"""Probes of rebalances, drains, `put` and space accounting. FINDS.md has the command."""

import errno
import os
import random
import subprocess
import time

import pytest

from cluster.restores import wait_until_fsck_passes
from cluster.test_disk_capacities import catch_error, create_file, get_available_mib, start_client
from cluster.test_move_estimates import create_sparse_file, run_move_command
from cluster.test_move_planning import write_files
from cluster.test_spare_servers import write_blocks
from cluster.workloads import MIB
from support.client import ClientError


@pytest.mark.parametrize("rate", ["1GiB", "2MiB"])
def test_drain_that_fits_its_rack(start_cluster, rate):
    cluster = start_cluster(metadata_servers=1)
    for index in range(4):
        cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{index % 2}", capacity="128M")
    create_file(cluster.start_client(), "/file0", 96)
    time.sleep(3)
    cluster.run_command("drain", "ds0", "--wait", "--rate", rate, timeout=80)


def start_random_cluster(start_cluster, mount_disks, generator):
    server_count, rack_count, mirror_count = generator.choice(
        [(3, 3, 2), (4, 4, 2), (4, 2, 2), (5, 5, 3), (6, 3, 2), (6, 2, 2), (5, 3, 2), (4, 4, 3)])
    sizes_mib = generator.choice([[96], [48, 48], [32] * 3, [24, 72], [28] * 4])
    print("topology", server_count, rack_count, mirror_count, sizes_mib)
    cluster = start_cluster(data_servers=server_count, metadata_servers=1, mirrors=mirror_count)
    for index in range(server_count):
        mount_disks(cluster, f"ds{index}", sizes_mib, failure_domain=f"rack{index % rack_count}")
    return cluster


@pytest.mark.parametrize("seed", range(int(os.environ.get("FIRST_SEED", 0)),
                                       int(os.environ.get("END_SEED", 16))))
@pytest.mark.parametrize("repetition", range(int(os.environ.get("REPETITION_COUNT", 1))))
def test_random_full_cluster(start_cluster, mount_disks, seed, repetition):
    generator = random.Random(seed)
    cluster = start_random_cluster(start_cluster, mount_disks, generator)
    client = start_client(cluster)
    for index in range(generator.choice([0, 3, 6])):
        create_file(client, f"/old{index}", generator.randint(4, 12), striping={"stripe_count": 1})
    available_mib = get_available_mib(cluster)
    files = [client.open_file(f"/file{index}", "w") for index in range(generator.choice([1, 1, 3]))]
    contents = [bytearray() for _ in files]
    while True:
        index, data = generator.randrange(len(files)), os.urandom(MIB)
        if catch_error(errno.ENOSPC, files[index].write, len(contents[index]), data):
            break
        contents[index] += data
    written_mib = sum(map(len, contents)) // MIB
    node = random.Random(seed).choice(cluster.list_nodes("ds"))
    print("df", available_mib, "written", written_mib, "files", len(files), "killed", node)
    print(cluster.run_command("status").stdout)
    if seed >= 16 and seed % 3 == 0 and "SKIP_RESTART" not in os.environ:
        cluster.kill_nodes("mds0")
        cluster.start_node("mds0")
    if seed >= 16 and seed % 3 == 1:
        cluster.run_command("rebalance")
        time.sleep(3)
    if seed >= 16 and seed % 3 == 2:
        (cluster.directory / node / "disk0" / "identity").unlink()
        time.sleep(3)
    else:
        cluster.kill_nodes(node)
    for index, file in enumerate(files):
        try:
            file.close()
        except ClientError:
            print(cluster.run_command("status").stdout,
                  cluster.run_command("stat", f"/file{index}").stdout)
            raise
        is_equal = client.read_file(f"/file{index}") == contents[index]
        assert is_equal
    assert len(files) > 1 or written_mib >= 0.85 * available_mib


def test_slow_rebalance_beside_a_writer(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = start_client(cluster)
    write_files(client, 6, 2 * MIB)
    cluster.start_nodes(["ds2", "ds3", "ds4"])
    process = cluster.start_command("rebalance", "--wait", "--rate", "128KiB")
    deadline = time.monotonic() + 70
    while process.poll() is None and time.monotonic() < deadline:
        client.write_file("/busy", os.urandom(4096))
        time.sleep(0.05)
    assert "copies nothing" not in cluster.read_log("mds0")
    assert not process.poll()


@pytest.mark.parametrize("loss", ["none", "all", "tail", "head", "preallocated"])
def test_put_and_get_agree(start_cluster, loss):
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client, writer = cluster.start_client(), cluster.start_client()
    client.write_file("/checkpoint", b"old")
    file = writer.open_file("/new", "w")
    if loss == "preallocated":
        file.truncate(2 * MIB)
    elif loss != "all":
        file.write(MIB if loss == "head" else 0, b"n" * MIB)
    file.sync()
    if loss != "none":
        file.write(MIB if loss == "tail" else 0, b"n" * MIB)
    time.sleep(1)
    writer.process.kill()
    time.sleep(16)
    path = cluster.mount().path
    print(cluster.run_json_command("stat", "/new")["may_be_incomplete"],
          cluster.run_command("get", "/new", cluster.directory / "copy", check=False),
          cluster.run_command("put", path / "new", "/checkpoint", check=False),
          subprocess.run(["cp", path / "new", path / "copy"]), client.get_size("/checkpoint"))


@pytest.mark.parametrize("seed", range(6))
def test_rebalance_of_mixed_files_ends(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(metadata_servers=1)
    for index in range(4):
        cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{index % (2 + seed % 3)}",
                                 capacity=generator.choice(["256M", "1G"]))
    client = cluster.start_client()
    write_files(client, 8, 2 * MIB)
    for index in range(4):
        create_sparse_file(client, f"/sparse{index}", generator.randint(1, 6),
                           generator.randint(2, 5), generator.randint(1, 2))
    time.sleep(8)
    cluster.start_node("ds4")
    cluster.reconfigure_node("ds4", failure_domain="rack0", capacity="512M")
    assert run_move_command(cluster, "rebalance").returncode == 0
    wait_until_fsck_passes(cluster)


@pytest.mark.parametrize("rack_count", [2, 4])
def test_unequal_disks_with_the_default_timeout(start_cluster, mount_disks, rack_count):
    cluster = start_cluster(metadata_servers=1)
    for index in range(4):
        mount_disks(cluster, f"ds{index}", [28, 92],
                    failure_domain=f"rack{index % rack_count}")
    print("df", get_available_mib(cluster))
    file = cluster.start_client().open_file("/file", "w")
    catch_error(errno.ENOSPC, write_blocks, file, 240)
    cluster.kill_nodes("ds1")
    file.close()

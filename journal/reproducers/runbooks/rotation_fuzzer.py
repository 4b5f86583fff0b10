"""Rotates checkpoints through mounts and commands during operator procedures with faults.

Usage: rotation_fuzzer.py SEED SECONDS [--reconfigure] [--release=COMMIT]
Needs root, PYTHONPATH=tests and LEASEFS_BINARY. With --release, the cluster and the mounts start
on that release, and the first procedure is the rolling upgrade. At the end, the trash must hold
each replaced checkpoint once, with its bytes, and the quota must count them all. With
--reconfigure, data servers also exchange addresses and change disks, and etcd members lose theirs.
"""
import concurrent.futures
import json
import os
import random
import shutil
import sys
import tempfile
import threading
import time
from pathlib import Path

from support import failures
from support.build import BINARY
from support.cluster import Cluster
from support.network import enter_private_network
from support.releases import FIRST_RELEASE, get_release_binary

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
RELEASE = next((text[10:] for text in sys.argv if text.startswith("--release=")), None)
HAS_TRASH = RELEASE != FIRST_RELEASE
WRITER_COUNT, SERVER_COUNT, RACK_COUNT = 4, 6, 2 + SEED % 2
generator, stop_event = random.Random(SEED), threading.Event()


def generate_checkpoint(index, version):
    content_generator = random.Random(f"{index}-{version}")
    return content_generator.randbytes(content_generator.randrange(1, 400_000)).hex()


def rotate_checkpoints(cluster, mounts, index):
    """Returns the number of versions. Writers with an odd `index` use commands."""
    version, name = 0, f"run/checkpoint{index}"
    while not stop_event.wait(0.3):
        data = generate_checkpoint(index, version)
        if index % 2:
            cluster.run_command("put", "-", f"/{name}.new", input=data)
            if HAS_TRASH:
                cluster.run_command("rm", f"/{name}.new")
                cluster.run_command("undelete", f"/{name}.new")
            cluster.run_command("mv", f"/{name}.new", f"/{name}")
        else:
            with open(mounts[0].path / f"{name}.new", "w") as file:
                file.write(data)
                time.sleep(random.random() * (index + 0.1))
            os.rename(mounts[0].path / f"{name}.new", mounts[0].path / name)
        assert (mounts[1].path / name).read_text() == data, (name, version)
        assert cluster.run_command("get", f"/{name}", "-").stdout == data, (name, version)
        version += 1
    return version


def upgrade_cluster(cluster):
    cluster.binary = BINARY
    active_node = cluster.get_active_metadata_server()
    for node in [*cluster.list_nodes("etcd"),
                 *sorted(cluster.list_nodes("mds"), key=active_node.__eq__),
                 *cluster.list_nodes("ds")]:
        cluster.reconfigure_node(node)
        cluster.wait_until_etcd_is_healthy()


def write_node_config(cluster, node, **overrides):
    config = {**cluster.read_node_config(node), **overrides}
    (cluster.directory / node / "config.toml").write_text(
        "".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))


def exchange_addresses(cluster):
    index = generator.randrange(SERVER_COUNT - RACK_COUNT)
    nodes = [f"ds{index}", f"ds{index + RACK_COUNT}"]
    addresses = [cluster.read_node_config(node)["listen_address"] for node in nodes]
    cluster.kill_nodes(*nodes)
    for node, address in zip(nodes, reversed(addresses)):
        write_node_config(cluster, node, listen_address=address)
    cluster.start_nodes(nodes)


def change_disks(cluster):
    node = generator.choice(cluster.list_nodes("ds"))
    cluster.reconfigure_node(node, data_dir=["data", *generator.sample(
        ["disk1", "disk2", "disk3"], generator.randrange(4))])


def replace_member_disk(cluster):
    node = generator.choice(cluster.list_nodes("etcd"))
    cluster.wipe_disk(node)
    cluster.start_node(node)
    cluster.wait_until_etcd_is_healthy()


def run_procedure(cluster, pool):
    node = generator.choice(cluster.list_nodes("ds"))
    arguments = generator.choice([("drain", node, "--rate", "4M"), ("rebalance",), ("scrub",)])
    if "--reconfigure" in sys.argv:
        change = generator.choice([exchange_addresses, change_disks] * 3 + [replace_member_disk])
        print(change.__name__, flush=True)
        change(cluster)
        cluster.wait_until_healthy()
    if generator.random() < 0.3:
        cluster.wipe_disk(node)
        cluster.start_node(node)
        cluster.wait_until_healthy()
    target = generator.choice([node, generator.choice(cluster.list_nodes()),
                               cluster.get_active_metadata_server()])
    fault = generator.choice([failures.kill_node, failures.pause_node, failures.isolate_node])
    print(arguments, fault.__name__, target, flush=True)
    command = pool.submit(cluster.run_command, *arguments, "--wait", timeout=100)
    time.sleep(generator.random() / 2)
    with fault(cluster, target):
        time.sleep(generator.choice([0.5, 3]))
    command.result()
    cluster.run_command("undrain", node)
    cluster.wait_until_healthy()
    cluster.wait_until_etcd_is_healthy()
    cluster.run_command("fsck")


def check_trash(cluster, mount, version_counts):
    total_bytes = 0
    for index, version_count in enumerate(version_counts):
        path = f"/run/checkpoint{index}"
        entries = cluster.run_json_command("trash", "list", path)["entries"]
        assert len(entries) == version_count - 1, (path, len(entries), version_count)
        for version, entry in enumerate(entries):
            cluster.run_command("undelete", path, "--id", entry["id"], "--to", f"{path}.{version}")
            data = (mount.path / f"{path[1:]}.{version}").read_text()
            assert data == generate_checkpoint(index, version), (path, version)
        total_bytes += sum(len(generate_checkpoint(index, version))
                           for version in range(version_count))
    [quota] = cluster.run_json_command("quota", "show", "--directory", "/run")["quotas"]
    assert (quota["used_bytes"], quota["file_count"]) == (total_bytes, sum(version_counts)), quota


def run_fuzzer(cluster, pool):
    cluster.start_all_nodes()
    for index in range(SERVER_COUNT):
        cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{index % RACK_COUNT}")
    cluster.run_command("mkdir", "/run", "--stripe-unit", "128K")
    if HAS_TRASH:
        cluster.run_command("trash", "set", "/run", "--retention", "1h")
        cluster.run_command("quota", "set", "--directory", "/run", "--bytes", "1G")
    mounts = [cluster.mount(), cluster.mount()]
    writers = [pool.submit(rotate_checkpoints, cluster, mounts, index)
               for index in range(WRITER_COUNT)]
    deadline = time.monotonic() + DURATION
    if RELEASE:
        time.sleep(3)
        upgrade_cluster(cluster)
    while time.monotonic() < deadline and not any(writer.done() for writer in writers):
        run_procedure(cluster, pool)
    stop_event.set()
    version_counts = [writer.result() for writer in writers]
    if HAS_TRASH:
        check_trash(cluster, mounts[1], version_counts)
    assert not cluster.find_crash_reports()
    print(f"{sum(version_counts)} checkpoints, no violation")


work_directory = Path(tempfile.mkdtemp(prefix=f"leasefs-rotation-{SEED}-"))
with enter_private_network(), concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
    test_cluster = Cluster(work_directory / "cluster", SERVER_COUNT, is_partitionable=True,
                           metadata_servers=2, move_delay="1s", snapshot_entries=500,
                           binary=get_release_binary(RELEASE) if RELEASE else BINARY)
    try:
        run_fuzzer(test_cluster, executor)
    finally:
        stop_event.set()
        test_cluster.shut_down()
shutil.rmtree(work_directory)

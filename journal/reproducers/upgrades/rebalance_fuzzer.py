"""Rebalances dense, sparse and compressible files, and prints the usage and the copied bytes.

Usage: rebalance_fuzzer.py FIRST_SEED LAST_SEED
"""
import random
import sys
import time

from fuzzer_support import Cluster, run_cluster
from cluster.restores import list_stripe_servers, start_in_turn
from cluster.workloads import MIB


def list_used_mebibytes(cluster: Cluster) -> list[int]:
    time.sleep(4)
    servers = sorted(cluster.get_status()["data_servers"], key=lambda server: server["name"])
    return [server["used_bytes"] // MIB for server in servers]


def check_rebalance(cluster: Cluster, generator: random.Random) -> None:
    kinds = generator.sample(["dense", "sparse", "overwritten", "head", "zeros"],
                             generator.randint(1, 2))
    client, contents = cluster.start_client(), {}
    for index in range(24):
        kind, path = generator.choice(kinds), f"/file{index}"
        stride = {"sparse": 7, "overwritten": 101}.get(kind, 1) * MIB
        data = bytes(MIB) if kind == "zeros" else generator.randbytes(MIB)
        contents[path] = data, range(0, generator.randint(1, 6) * stride, stride)
        with client.open_file(path, "w") as file:
            if kind == "head":
                file.truncate(1024 * MIB)
            for _ in range(4 if kind == "overwritten" else 1):
                for offset in contents[path][1]:
                    file.write(offset, data)
                file.sync()
    start_in_turn(cluster, ["ds3", "ds4"])
    print(kinds, list_used_mebibytes(cluster), flush=True)
    for _ in range(3):
        placements = {path: list_stripe_servers(cluster, path) for path in contents}
        start_time = time.monotonic()
        cluster.run_command("rebalance", "--wait", timeout=60)
        print(f"  {time.monotonic() - start_time:.0f} s", list_used_mebibytes(cluster), "moved",
              sum(placements[path] != list_stripe_servers(cluster, path) for path in contents),
              flush=True)
    for path, (data, offsets) in contents.items():
        with client.open_file(path) as file:
            assert all(file.read(offset, MIB) == data for offset in offsets), path
    cluster.run_command("fsck")


for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
    with run_cluster(data_servers=3, metadata_servers=1) as current:
        check_rebalance(current, random.Random(seed))

"""Shared code of the reproducers for spare servers. PYTHONPATH must contain HARNESS."""
import os
import time

from harness import MIB
from placement_support import TestCluster, check_result


def start_cluster(capacities_mib, **options):
    """Files in the directory /narrow have one stripe."""
    cluster = TestCluster(len(capacities_mib), "--capacity", f"{capacities_mib[0]}MiB", **options)
    if len(set(capacities_mib)) > 1:
        cluster.stop_cluster()
        for index, capacity_mib in enumerate(capacities_mib):
            cluster.set_option(f"ds{index}", "capacity", f"{capacity_mib}MiB")
        restart_cluster(cluster)
    cluster.check_cli("mkdir", "/narrow")
    cluster.check_cli("striping", "set", "/narrow", "--stripe-count", 1)
    return cluster


def restart_cluster(cluster):
    check_result(cluster.start_cluster())
    cluster.wait_for_state(cluster.list_nodes("ds"), "up")
    time.sleep(2)


def write_blocks(library, handle, block_count, first_index=0):
    """Returns the number of blocks of 1 MiB that were written, and the OSError or None."""
    block = os.urandom(MIB)
    for index in range(block_count):
        try:
            library.write_bytes(handle, block, (first_index + index) * MIB)
        except OSError as error:
            return index, error
    return block_count, None


def list_mirrors(cluster, path):
    row = cluster.check_cli("layout", path).split("STATES")[1].splitlines()[1]
    return [word.strip(",") for word in row.replace(",", " ").split() if word.startswith("ds")]


def get_used_mib(cluster):
    return {name: server["used_bytes"] // MIB
            for name, server in sorted(cluster.get_servers().items())}

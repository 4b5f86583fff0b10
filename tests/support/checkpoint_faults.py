"""Faults of a whole RateLimitedCluster or of its first rack, for a checkpoint that is running."""

import concurrent.futures
import itertools
import os
import signal
import time
from collections.abc import Callable

from support.network import apply_nftables_rules
from support.rate_limited_cluster import RateLimitedCluster

FAULT_TABLE = "ip checkpoint_faults"
PAUSE_SECONDS, RUN_SECONDS = 1.0, 0.5


def drop_packets(cluster: RateLimitedCluster, machines: list[str],
                 peers: list[str] | None = None) -> None:
    """Makes the router drop what `machines` exchange with `peers`, by default with any address.

    What the router's own processes send still arrives, but is never acknowledged.
    """
    def format_set(names: list[str]) -> str:
        return "{ " + ", ".join(str(cluster.addresses[name]) for name in names) + " }"

    rules = [f"add table {FAULT_TABLE}",
             f"add chain {FAULT_TABLE} input {{ type filter hook prerouting priority 0; }}"]
    peer_set = format_set(peers) if peers else "0.0.0.0/0"
    rules += [f"add rule {FAULT_TABLE} input ip saddr {source} ip daddr {destination} drop"
              for source, destination in itertools.permutations([format_set(machines), peer_set])]
    apply_nftables_rules("\n".join(rules))


def interrupt_network(cluster: RateLimitedCluster, seconds: float) -> None:
    """Disconnects all data servers for `seconds`."""
    servers = cluster.list_nodes("ds")
    drop_packets(cluster, servers)
    time.sleep(seconds)
    apply_nftables_rules(f"delete table {FAULT_TABLE}")


def restart_nodes(cluster: RateLimitedCluster, nodes: list[str], seconds: float) -> None:
    """Kills `nodes`. The data servers start one by one during the second half of `seconds`."""
    start_time = time.monotonic()
    cluster.kill_nodes(*nodes)
    servers = [node for node in nodes if node.startswith("ds")]
    with concurrent.futures.ThreadPoolExecutor(len(nodes)) as executor:
        time.sleep(seconds / 2)
        starts = executor.map(cluster.start_node, set(nodes) - set(servers))
        for index, node in enumerate(servers):
            share = (1 + (index + 1) / len(servers)) / 2
            time.sleep(max(0.0, start_time + share * seconds - time.monotonic()))
            # `cluster start` polls the status, and each status probes every data server.
            with cluster.enter_machine(node):
                cluster.start_process([cluster.binary, "data-server", "--config",
                                       cluster.directory / node / "config.toml"], node)
        list(starts)


def cut_power(cluster: RateLimitedCluster, nodes: list[str]) -> None:
    """Kills `nodes` so that no peer receives a TCP reset."""
    for process_id in [cluster.get_pid(node) for node in nodes]:
        os.kill(process_id, signal.SIGSTOP)
    drop_packets(cluster, nodes)
    cluster.kill_nodes(*nodes)


def pause_repeatedly(cluster: RateLimitedCluster, node: str, is_done: Callable[[], bool]) -> None:
    process_id = cluster.get_pid(node)
    while not is_done():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(RUN_SECONDS)

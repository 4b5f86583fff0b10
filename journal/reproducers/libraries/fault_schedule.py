"""Random faults for the load scripts."""
import os
import random
import signal
import time


def pause_process(pid, seconds):
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        os.kill(pid, signal.SIGCONT)


def inject_server_fault(cluster, max_seconds):
    """Kills, pauses or isolates one server, and returns a description."""
    node = random.choice([cluster.get_active_metadata_server(),
                          random.choice(cluster.list_nodes("ds"))])
    kind, seconds = random.choice(["kill", "pause", "isolate"]), random.uniform(0.2, max_seconds)
    if kind == "kill":
        cluster.kill_nodes(node)
        time.sleep(seconds)
        cluster.start_node(node)
    elif kind == "pause":
        pause_process(cluster.get_pid(node), seconds)
    else:
        with cluster.isolate_node(node):
            time.sleep(seconds)
    return f"{kind} {node} {seconds:.1f}"


def inject_client_fault(cluster, name, pid, max_seconds):
    """Pauses a client or partitions it from one kind of server, and returns a description."""
    kind, seconds = random.choice(["pause", "ds", "mds", "replies"]), random.uniform(1, max_seconds)
    if kind == "pause":
        pause_process(pid, seconds)
    elif kind == "replies":
        with cluster.firewall.block_traffic(cluster.list_nodes("mds"), [name]):
            time.sleep(seconds)
    else:
        with cluster.partition_from_group(name, kind):
            time.sleep(seconds)
    return f"{kind} {name} {seconds:.1f}"

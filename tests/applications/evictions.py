"""Evicts a mount as an operator does, which takes no lease."""

import signal

from support.cluster import Cluster
from support.mount import Mount
from support.processes import stop_process


def stop_and_evict_mount(cluster: Cluster, mount: Mount) -> None:
    """The mount learns of its eviction only with its first request after resume_mount()."""
    process_id = mount.process.pid
    stop_process(process_id)
    clients = cluster.run_json_command("status", "--clients")["clients"]
    cluster.run_command("evict", next(
        client["name"] for client in clients if client["name"].endswith(f":{process_id}")))


def resume_mount(mount: Mount) -> None:
    mount.process.send_signal(signal.SIGCONT)

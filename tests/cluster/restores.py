"""The steps of a backup and a restore of the metadata."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

from support.cluster import Cluster
from support.processes import wait_until


def run_metadata_command(cluster: Cluster, *arguments: object) -> subprocess.CompletedProcess:
    return cluster.run_command("metadata", *arguments, "--config",
                               cluster.directory / "mds0/config.toml")


def take_backup(cluster: Cluster, name: str = "metadata.backup") -> Path:
    run_metadata_command(cluster, "backup", cluster.directory / name)
    return cluster.directory / name


def wait_until_fsck_passes(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_command("fsck", check=False).returncode == 0, "fsck passes")


def stop_data_servers(cluster: Cluster) -> None:
    """A server that is terminated saves the records that it has applied."""
    for node in filter(cluster.get_pid, cluster.list_nodes("ds")):
        cluster.stop_node(node)


def restore_backup(cluster: Cluster, backup_path: Path, *arguments: object) -> None:
    """Restarts the metadata servers with the backup, and leaves the data servers alone."""
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    run_metadata_command(cluster, "restore", "--force", *arguments, backup_path)
    cluster.start_nodes(cluster.list_nodes("mds"))


def start_in_turn(cluster: Cluster, nodes: Iterable[str]) -> None:
    """Each server has reported its replicas, and applied the answer, before the next starts."""
    for node in nodes:
        cluster.start_node(node)
        cluster.wait_for_status(
            lambda status: any(server["name"] == node and server["state"] != "down"
                               for server in status["data_servers"]), f"{node} is up")


def list_stripe_servers(cluster: Cluster, path: str) -> list[list[str]]:
    return [stripe["servers"] for stripe in cluster.run_json_command("layout", path)["stripes"]]

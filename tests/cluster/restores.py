"""The steps of a backup and a restore of the metadata."""

import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from cluster.workloads import MIB, ExpectedFiles
from support.cluster import Cluster, parse_json_output
from support.processes import wait_until

StartCluster = Callable[..., Cluster]
Json = dict[str, Any]


def run_metadata_command(cluster: Cluster, *arguments: object,
                         check: bool = True) -> subprocess.CompletedProcess:
    return cluster.run_command("metadata", *arguments, "--config",
                               cluster.directory / "mds0/config.toml", check=check)


def take_backup(cluster: Cluster, name: str = "metadata.backup") -> Path:
    run_metadata_command(cluster, "backup", cluster.directory / name)
    return cluster.directory / name


def wait_until_fsck_passes(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_command("fsck", check=False).returncode == 0, "fsck passes")


def stop_data_servers(cluster: Cluster) -> None:
    """A server that is terminated saves the records that it has applied."""
    for node in filter(cluster.get_pid, cluster.list_nodes("ds")):
        cluster.stop_node(node)


def replace_etcd(cluster: Cluster) -> None:
    members = cluster.list_nodes("etcd")
    for node in members:
        cluster.wipe_disk(node)
        cluster.run_command("etcd", "init", "--config", cluster.directory / node / "config.toml")
    cluster.start_nodes(members)


def restore_backup(cluster: Cluster, backup_path: Path, *arguments: object) -> None:
    """Stops all servers, and restarts the metadata servers with the backup."""
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    stop_data_servers(cluster)
    run_metadata_command(cluster, "restore", "--force", *arguments, backup_path)
    cluster.start_nodes(cluster.list_nodes("mds"))


def finish_restore(cluster: Cluster, *abandoned_nodes: str) -> Json:
    """Returns the summary, once every data server that runs is up."""
    def list_up_nodes(status: Json) -> set[str]:
        return {server["name"] for server in status["data_servers"] if server["state"] != "down"}

    def list_running_nodes() -> set[str]:
        return set(filter(cluster.get_pid, cluster.list_nodes("ds")))

    cluster.wait_for_status(
        lambda status: list_running_nodes() - set(abandoned_nodes) <= list_up_nodes(status),
        "the data servers have connected")
    arguments = [f"--abandon={node}" for node in abandoned_nodes]
    result = run_metadata_command(cluster, "finish-restore", "--json", *arguments)
    nodes = list_running_nodes()
    cluster.wait_for_status(
        lambda status: not status["is_restoring"] and nodes <= list_up_nodes(status),
        "the data servers are up after the restore")
    return parse_json_output(result.stdout)


def restore_cluster(cluster: Cluster, backup_path: Path,
                    abandoned_nodes: Sequence[str] = ()) -> Json:
    """Runs the whole procedure, and leaves `abandoned_nodes` stopped."""
    restore_backup(cluster, backup_path)
    cluster.start_nodes([node for node in cluster.list_nodes("ds") if node not in abandoned_nodes])
    return finish_restore(cluster, *abandoned_nodes)


def list_lost_files(cluster: Cluster) -> dict[int, Json]:
    return {file["id"]: file for file in cluster.run_json_command("lost-found", "list")["files"]}


def get_lost_causes(cluster: Cluster) -> dict[str, str]:
    """Returns the cause by path, for the files that the backup has."""
    return {file["path"]: file["cause"]
            for file in list_lost_files(cluster).values() if file["path"]}


def get_file_id(cluster: Cluster, path: str) -> int:
    return cluster.run_json_command("stat", path)["file_id"]


def recover_file(cluster: Cluster, file_id: int, path: str) -> None:
    cluster.run_command("lost-found", "recover", file_id, path)
    cluster.run_command("accept-loss", path)


def recover_known_files(cluster: Cluster) -> list[str]:
    """Returns the files in lost+found to their paths in the backup, and returns those."""
    files = [file for file in list_lost_files(cluster).values() if file["path"]]
    for file in files:
        recover_file(cluster, file["id"], file["path"])
    return sorted(file["path"] for file in files)


def create_file(files: ExpectedFiles, path: str, size: int, stripe_count: int,
                stripe_unit: int = MIB) -> None:
    client = files.cluster.start_client()
    client.write_file(path, b"", striping={"stripe_count": stripe_count,
                                           "stripe_unit": stripe_unit})
    client.disconnect()
    files.write_range(path, 0, size)


def truncate_file(files: ExpectedFiles, path: str, size: int) -> None:
    client = files.cluster.start_client()
    with client.open_file(path, "w") as file:
        file.truncate(size)
    client.disconnect()
    files.contents[path] = files.contents[path][:size].ljust(size, b"\0")


def wait_until_records_are_applied(cluster: Cluster) -> None:
    """fsck repeats its comparison until the replicas have the versions of the metadata."""
    wait_until(lambda: not cluster.run_json_command("fsck", check=False)["problems"],
               "every replica has applied every record")


def start_in_turn(cluster: Cluster, nodes: Iterable[str]) -> None:
    """Each server is up before the next starts."""
    for node in nodes:
        cluster.start_node(node)
        cluster.wait_for_status(
            lambda status: any(server["name"] == node and server["state"] != "down"
                               for server in status["data_servers"]), f"{node} is up")


def list_stripe_servers(cluster: Cluster, path: str) -> list[list[str]]:
    return [stripe["servers"] for stripe in cluster.run_json_command("layout", path)["stripes"]]

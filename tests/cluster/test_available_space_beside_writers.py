"""The available space of `df` while another client has a large file open for writing."""

import os
import time

import pytest

from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB

MIN_WRITABLE_FRACTION = 0.85


@pytest.mark.parametrize("disk_count, handle_state", [
    (1, "open"),
    (3, "closed"),
    (1, "recalled"),
    (3, "open")])
def test_available_space_fits_beside_an_open_file_of_another_client(
        start_cluster: StartCluster, disk_count: int, handle_state: str) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        directories = [f"{cluster.get_disk_path(node)}{index or ''}" for index in range(disk_count)]
        cluster.reconfigure_node(node, capacity="384MiB", data_dir=directories)
    mount, data = cluster.mount(), os.urandom(MIB)
    other_file = cluster.start_client().open_file("/other", "w")
    for index in range(200):
        other_file.write(index * MIB, data)
    other_file.sync()
    if handle_state == "recalled":
        cluster.run_command("recall", "/other")
    elif handle_state == "closed":
        other_file.close()
    time.sleep(3)  # The heartbeats report the usage.
    statistics = os.statvfs(mount.path)
    available_mib = statistics.f_bavail * statistics.f_frsize // MIB
    with open(mount.path / "file", "wb", buffering=0) as file:
        try:
            for _ in range(int(available_mib * MIN_WRITABLE_FRACTION)):
                file.write(data)
        finally:
            print(f"{file.tell() // MIB} of {available_mib} available MiB were written")

"""Shared code of the reproducers for space accounting. PYTHONPATH needs HARNESS and ../spares."""
import json
import os
import subprocess

from harness import MIB
from spare_support import restart_cluster, start_cluster, write_blocks

SPACE_REPORT_SECONDS = 2


def start_disk_cluster(disk_sizes_mib, **options):
    """`disk_sizes_mib` has a list of disk sizes for each server. Each disk is a tmpfs."""
    cluster = start_cluster([256] * len(disk_sizes_mib), **options)
    cluster.stop_cluster()
    for server_index, sizes_mib in enumerate(disk_sizes_mib):
        directory = f"{cluster.directory}/ds{server_index}"
        paths = [f"{directory}/disk{index}" for index in range(len(sizes_mib))]
        for path, size_mib in zip(paths, sizes_mib):
            os.mkdir(path)
            subprocess.check_call(
                ["mount", "-t", "tmpfs", "-o", f"size={size_mib}M,mode=700", "capacities", path])
            cluster.disk_paths.append(path)
        with open(f"{directory}/config.toml") as config:
            lines = [line for line in config if not line.startswith(("data_dir ", "capacity "))]
        with open(f"{directory}/config.toml", "w") as config:
            config.write("".join(lines) + f"\ndata_dir = {json.dumps(paths)}\n")
    restart_cluster(cluster)
    cluster.mount_directory(f"{cluster.root}/mount")
    return cluster


def get_available_mib(cluster):
    status = os.statvfs(f"{cluster.root}/mount")
    return status.f_bavail * status.f_frsize // MIB


def print_free_space(cluster):
    print("df:", get_available_mib(cluster), "MiB; free MiB:",
          {name: [disk["free_bytes"] // MIB for disk in server["disks"]]
           for name, server in sorted(cluster.get_servers().items())}, flush=True)


def write_file(library, path, block_count):
    """Closes the file. Returns the number of MiB that were written, and the OSError or None."""
    try:
        handle = library.open_file(path)
    except OSError as error:
        return 0, error
    result = write_blocks(library, handle, block_count)
    library.close_file(handle)
    return result

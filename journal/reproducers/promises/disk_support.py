"""Data servers with two directories, each a bind mount that stands for a disk."""
import os
import re
import signal
import subprocess


def attach_disk(source, path):
    os.makedirs(source, exist_ok=True)
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", "--bind", source, path], check=True)


def detach_disk(path):
    subprocess.run(["umount", "--lazy", path], check=True)


def add_second_disks(cluster, names):
    """Restarts the servers of an empty cluster with the directories disk0 and disk1."""
    cluster.send_signal(names, signal.SIGTERM)
    for name in names:
        directory = f"{cluster.directory}/{name}"
        paths = [f"{directory}/disk{index}" for index in range(2)]
        for path in paths:
            attach_disk(path + ".0", path)
        with open(f"{directory}/config.toml") as file:
            text = re.sub(r"data_dir = .*", f"data_dir = {paths}", file.read())
        with open(f"{directory}/config.toml", "w") as file:
            file.write(text)
    cluster.start_nodes(names)

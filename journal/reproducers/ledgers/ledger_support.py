"""Clusters whose data servers and etcd members have disks on loop devices."""
import contextlib
import fcntl
import itertools
import os
import struct
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / name)
                for name in ("histories", "timelines")]

from histories_support import IS_CONTROL, MIB, run_check, start_cluster  # noqa: E402,F401
from support.cluster import Cluster, _write_toml  # noqa: E402
from support.loop_disk import EXT4_GOING_FLAGS_NOLOGFLUSH, EXT4_IOC_SHUTDOWN  # noqa: E402


def run_program(*arguments: Any) -> None:
    subprocess.run([*map(str, arguments)], check=True)


class Disk:
    """An ext4 image that can be exchanged while a server has files open on it."""

    def __init__(self, path: Path, size: int) -> None:
        self.path, self.size, self.image_numbers = path, size, itertools.count()
        path.mkdir(exist_ok=True)
        self.attach_image(self.create_image())

    def make_image_path(self) -> Path:
        return self.path.with_suffix(f".image{next(self.image_numbers)}")

    def create_image(self) -> Path:
        image = self.make_image_path()
        run_program("truncate", "-s", self.size, image)
        run_program("mkfs.ext4", "-q", "-m0", "-b4096", "-N4096", image)
        return image

    def copy_image(self) -> Path:
        run_program("cp", "--sparse=always", self.image, image := self.make_image_path())
        return image

    def attach_image(self, image: Path) -> None:
        self.image = image
        run_program("mount", "-o", "loop", image, self.path)
        self.path.chmod(0o700)

    def detach_image(self) -> None:
        subprocess.run(["umount", "--lazy", "--quiet", self.path])
        self.image.unlink(missing_ok=True)

    @contextlib.contextmanager
    def freeze_writes(self) -> Iterator[None]:
        assert os.path.ismount(self.path), f"{self.path} is not mounted"
        run_program("fsfreeze", "--freeze", self.path)
        try:
            yield
        finally:
            run_program("fsfreeze", "--unfreeze", self.path)

    def cut_power(self) -> None:
        assert os.path.ismount(self.path), f"{self.path} is not mounted"
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def restore_power(self) -> None:
        image = self.copy_image()
        self.detach_image()
        self.attach_image(image)


@contextlib.contextmanager
def attach_disks(cluster: Cluster, disk_count: int, size: int) -> Iterator[dict[str, list[Disk]]]:
    """Restarts an empty cluster with `disk_count` disks per data server and one per etcd member."""
    disks: dict[str, list[Disk]] = {}
    try:
        for node in cluster.list_nodes("etcd"):
            cluster.wipe_disk(node)
            disks[node] = [Disk(cluster.get_disk_path(node), 600 * MIB)]
            cluster.start_node(node)
            cluster.wait_until_etcd_is_healthy()
        cluster.kill_nodes(*cluster.list_nodes("ds"))
        for node in cluster.list_nodes("ds"):
            disks[node] = [Disk(cluster.directory / node / f"data{index}", size)
                           for index in range(disk_count)]
            _write_toml(cluster.directory / node / "config.toml", {
                **cluster.read_node_config(node),
                "data_dir": [str(disk.path) for disk in disks[node]]})
        cluster.start_all_nodes()
        cluster.wait_until_healthy()
        yield disks
    finally:
        cluster.shut_down()
        for disk in itertools.chain(*disks.values()):
            disk.detach_image()

"""An ext4 file system in an image file, which can hang, fill up and lose power."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess

from support.processes import wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def has_loop_devices():
    return os.geteuid() == 0 and os.path.exists("/dev/loop-control")


def cycle_power(cluster, disks, clients=()):
    """Cuts the power of `clients` and of the nodes that `disks` maps to their LoopDisk.

    The disks are mounted again; the nodes stay down.
    """
    for node in disks:
        os.kill(cluster.get_pid(node), signal.SIGSTOP)
    for disk in disks.values():
        disk.cut_power()
    for client in clients:
        client.process.kill()
    cluster.kill_nodes(*disks)
    for disk in disks.values():
        disk.restore_power()


def limit_disk_sizes(cluster, size, add_finalizer, file_system="tmpfs", sizes_by_node=None):
    """Restarts each data server on an empty disk of `size` bytes.

    `file_system` is "tmpfs" or "ext4" for each server, or "shared" for one tmpfs under all.
    `sizes_by_node` gives some servers a tmpfs of another size.
    """
    def mount_path(path, *arguments):
        subprocess.run(["mount", *arguments, path], check=True)
        add_finalizer(lambda: subprocess.run(["umount", "--lazy", path], check=True))

    def mount_tmpfs(path, byte_count):
        mount_path(path, "-t", "tmpfs", "-o", f"size={byte_count},mode=700", "tmpfs")

    servers = cluster.list_nodes("ds")
    shared_path = cluster.directory / "shared"
    if file_system == "shared":
        shared_path.mkdir()
        mount_tmpfs(shared_path, len(servers) * size)
    for node in servers:
        cluster.wipe_disk(node)
        path = cluster.get_disk_path(node)
        if file_system == "ext4":
            add_finalizer(LoopDisk(cluster.directory / f"{node}.image", path, size).remove)
        elif file_system == "shared":
            (shared_path / node).mkdir(mode=0o700)
            mount_path(path, "--bind", shared_path / node)
        else:
            mount_tmpfs(path, (sizes_by_node or {}).get(node, size))
    cluster.start_nodes(servers)
    cluster.wait_until_healthy()


class LoopDisk:
    """Mounts a new file system of `size` bytes at the existing directory `path`."""

    def __init__(self, image_path, path, size):
        self._image_path = image_path
        self._path = path
        with open(image_path, "xb") as image:
            image.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", image_path], check=True)
        self._mount()
        (path / "lost+found").rmdir()
        path.chmod(0o700)

    @contextlib.contextmanager
    def freeze(self):
        """Within the context, every write to the file system blocks."""
        subprocess.run(["fsfreeze", "--freeze", self._path], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self._path], check=True)

    def cut_power(self):
        """Discards whatever has not been synced. All I/O fails until restore_power()."""
        descriptor = os.open(self._path, os.O_RDONLY)
        try:
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self):
        """No process may have a file open."""
        wait_until(lambda: subprocess.run(["umount", self._path]).returncode == 0,
                   f"{self._path} is unmounted")
        # While the loop device exists, mount would reuse the file system that was shut down.
        wait_until(lambda: not subprocess.check_output(["losetup", "-j", self._image_path]),
                   f"no loop device uses {self._image_path}")
        self._mount()

    def remove(self):
        subprocess.run(["umount", "--lazy", self._path], check=True)
        self._image_path.unlink()

    def _mount(self):
        subprocess.run(["mount", "-o", "loop", self._image_path, self._path], check=True)

"""A daemon affects no other mount, and keeps no unused mount busy."""

import os
import subprocess
from pathlib import Path

from applications.system_calls import open_descriptor
from support.cluster import Cluster
from support.users import needs_root

pytestmark = needs_root


def test_terminated_daemon_of_a_detached_mount_leaves_its_successor(cluster: Cluster) -> None:
    old_mount = cluster.mount(name="shared")
    with open_descriptor(old_mount.path, os.O_PATH):
        subprocess.run(["umount", "-l", old_mount.path], check=True)
        new_mount = cluster.mount(name="shared")
        old_mount.process.terminate()
        old_mount.process.wait(60)
    assert os.path.ismount(new_mount.path)


def test_bind_mount_is_not_busy_after_its_writer_exits(cluster: Cluster,
                                                       work_directory: Path) -> None:
    original_path = cluster.mount().path
    first_path, second_path = work_directory / "first", work_directory / "second"
    try:
        for path in (first_path, second_path):
            path.mkdir()
            subprocess.run(["mount", "--bind", original_path, path], check=True)
        subprocess.run(["umount", original_path], check=True)
        with subprocess.Popen(["sh", "-c", "exec 3> first; echo; read line"], cwd=first_path,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
            writer.stdout.readline()
            with open(second_path / "second", "wb"):
                writer.communicate(b"\n")
                assert subprocess.run(["umount", first_path]).returncode == 0
    finally:
        subprocess.run(["umount", "-lq", first_path, second_path])

"""Calls on a name that another machine changes between their requests, or before a resend."""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from applications.contention import mount_with_delay
from applications.system_calls import open_descriptor
from support.cluster import Cluster
from support.processes import wait_until

REPLY_DELAY = 0.05


def rotate_directory(parent: Path) -> None:
    (parent / "output").rename(parent / "previous")
    with contextlib.suppress(FileExistsError):
        (parent / "output").mkdir()


@pytest.mark.parametrize("call", ["rmdir", "rename"])
def test_removal_does_not_hide_a_directory_that_was_moved_away(
        start_cluster: Callable[..., Cluster], call: str) -> None:
    cluster = start_cluster(is_partitionable=True)
    other_root = cluster.mount().path
    with mount_with_delay(cluster, REPLY_DELAY) as mount:
        for index in range(12):
            parent, other_parent = mount.path / str(index), other_root / str(index)
            (other_parent / "output/content").mkdir(parents=True)
            (other_parent / "source").mkdir()
            with open_descriptor(parent / "output", os.O_RDONLY) as directory:
                # One of the delays falls between the last lookup and the removal.
                rotation = threading.Timer(REPLY_DELAY * index / 2, rotate_directory,
                                           (other_parent,))
                rotation.start()
                with contextlib.suppress(OSError):
                    if call == "rmdir":
                        (parent / "output").rmdir()
                    else:
                        (parent / "source").rename(parent / "output")
                rotation.join()
                assert os.listdir(parent / "previous") == os.listdir(directory) == ["content"]


def test_former_parent_is_found_below_the_working_directory(cluster: Cluster) -> None:
    first, second = [cluster.mount().path for _ in range(2)]
    (first / "old/new").mkdir(parents=True)
    (first / "old/file").write_bytes(b"content")
    with open_descriptor(first / "old/new", os.O_RDONLY) as directory:
        (second / "old/new").rename(second / "new")
        (second / "old").rename(second / "new/old")
        assert os.stat("old/file", dir_fd=directory).st_size == len(b"content")
    assert (first / "new/old/file").read_bytes() == b"content"


def create_exclusively(path: Path) -> None:
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL))


@pytest.mark.parametrize("create,remove", [(os.mkdir, os.rmdir), (os.mkfifo, os.unlink),
                                           (create_exclusively, None)],
                         ids=["mkdir", "mkfifo", "open"])
def test_creation_succeeds_although_its_reply_was_lost(
        start_cluster: Callable[..., Cluster], create: Callable[[Path], None],
        remove: Callable[[Path], None] | None) -> None:
    """Before the resend, the inode is removed or its layout is revoked."""
    cluster = start_cluster(is_partitionable=True, lease="60s")
    other_path = cluster.mount().path / "name"
    with ThreadPoolExecutor(1) as executor, mount_with_delay(cluster, 0.4) as mount:
        server = cluster.get_active_metadata_server()
        creation = executor.submit(create, mount.path / "name")
        wait_until(other_path.exists, "the request has taken effect")
        with cluster.firewall.block_traffic([server], ["delayed"]):
            if remove:
                remove(other_path)
            else:
                for holder in cluster.run_json_command("layout", "/name")["holders"]:
                    cluster.run_command("evict", holder["client_name"])
            cluster.kill_nodes(server)
            time.sleep(1)  # The delayed reply arrives and is dropped.
        creation.result()

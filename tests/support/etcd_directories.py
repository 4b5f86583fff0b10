"""The directories of a cluster's etcd members on tmpfs.

The syncs of concurrent tests' data servers delay those of etcd beyond the leader lease.
"""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

ETCD_NODES = ("etcd0", "etcd1", "etcd2")


@contextlib.contextmanager
def link_etcd_directories_to_tmpfs(cluster_directory: Path) -> Iterator[None]:
    """Creates `cluster_directory` with the links. On exit, only the members' logs remain in it."""
    with tempfile.TemporaryDirectory(prefix="leasefs-test-", dir="/dev/shm") as name:
        tmpfs_directory = Path(name)
        cluster_directory.mkdir(exist_ok=True)
        # The members' configuration refers to ../server.key.
        (tmpfs_directory / "server.key").symlink_to(cluster_directory / "server.key")
        for node in ETCD_NODES:
            (tmpfs_directory / node).mkdir()
            (cluster_directory / node).symlink_to(tmpfs_directory / node)
        try:
            yield
        finally:
            for log_path in tmpfs_directory.glob("*/log"):
                node_directory = cluster_directory / log_path.parent.name
                node_directory.unlink()
                node_directory.mkdir()
                shutil.copy(log_path, node_directory)

"""The settings in /proc/sys/fs/fuse. The mount sees copies, so other mounts are not affected."""

import concurrent.futures
import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from applications.system_calls import open_descriptor
from support.cluster import Cluster
from support.processes import wait_until

SETTINGS_DIRECTORY = Path("/proc/sys/fs/fuse")

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not SETTINGS_DIRECTORY.is_dir(),
                                reason=f"needs root and {SETTINGS_DIRECTORY}")


def make_mount_command(cluster: Cluster, **settings: int) -> list[str | Path]:
    """The last word is the mount point, which is mounted only in the command's namespace."""
    directory, mount_point = cluster.directory / "settings", cluster.directory / "private"
    directory.mkdir()
    mount_point.mkdir()
    for name, value in settings.items():
        (directory / name).write_text(f"{value}\n")
    # A copy of another test's mount would outlive its unmount.
    script = ('umount --all --lazy --no-canonicalize --types fuse.leasefs; '
              f'mount --bind {directory} {SETTINGS_DIRECTORY} && exec "$@"')
    return ["unshare", "--mount", "--propagation", "private", "sh", "-c", script, "sh",
            cluster.binary, "mount", "--foreground", "--config", cluster.config_path, mount_point]


@contextlib.contextmanager
def mount_with_settings(cluster: Cluster, **settings: int) -> Iterator[Path]:
    command = make_mount_command(cluster, **settings)
    process = cluster.start_process(command, "private")
    try:
        wait_until(lambda: "FUSE protocol" in cluster.get_client_log_path("private").read_text(),
                   "the mount has answered INIT")
        yield Path(f"/proc/{process.pid}/root{command[-1]}")
    finally:
        process.terminate()
        process.wait()


def test_mount_refuses_a_maximum_request_timeout(cluster: Cluster) -> None:
    result = subprocess.run(make_mount_command(cluster, max_request_timeout=600),
                            capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    assert "fs.fuse.max_request_timeout is 600" in result.stderr


def test_mount_replaces_a_default_request_timeout(cluster: Cluster) -> None:
    with mount_with_settings(cluster, default_request_timeout=15) as root:
        (root / "file").write_bytes(b"data")
        assert "a request timeout of 65535 s" in cluster.get_client_log_path("private").read_text()


def test_appends_stay_contiguous_with_a_lower_page_limit(cluster: Cluster) -> None:
    """Each buffer takes a page, so the kernel splits a call of 40 bytes into five requests."""
    record_size, record_count = 40, 200

    def append_records(path: Path, value: bytes) -> None:
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(record_count):
                assert os.writev(descriptor, [value] * record_size) == record_size

    other_path = cluster.mount().path / "log"
    other_path.touch()
    with (mount_with_settings(cluster, max_pages_limit=8) as root,
          concurrent.futures.ThreadPoolExecutor() as executor):
        list(executor.map(append_records, [root / "log", other_path], [b"a", b"b"]))
    content = other_path.read_bytes()
    records = [content[start:start + record_size] for start in range(0, len(content), record_size)]
    assert sorted(records) == ([b"a" * record_size] * record_count +
                               [b"b" * record_size] * record_count)

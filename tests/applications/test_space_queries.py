"""What `df` and `fallocate` say about the space of the cluster and of quotas."""

import errno
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.sharing import MIB, expect_errno
from applications.test_quotas import append_until_refused
from cluster.test_spare_servers import SPACE_REPORT_SECONDS
from support.cluster import Cluster
from support.users import needs_root, run_as_user

USER_ID = 54321


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=4, metadata_servers=1, capacity="96MiB")


def get_available_bytes(path: Path) -> int:
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def get_totals(path: Path) -> tuple[float, float, float]:
    """Returns the size, the used space and the available space of `df` in MiB."""
    status = os.statvfs(path)
    return tuple(count * status.f_frsize / MIB for count in (
        status.f_blocks, status.f_blocks - status.f_bfree, status.f_bavail))


def write_random_bytes(descriptor: int, byte_count: int) -> None:
    while byte_count > 0:
        byte_count -= os.write(descriptor, os.urandom(min(byte_count, MIB)))
    os.fsync(descriptor)


def find_largest_allocation(path: Path) -> int:
    """Returns the most MiB that `fallocate --keep-size` accepts."""
    low_mib, high_mib = 0, 1024
    while high_mib - low_mib > 1:
        size_mib = (low_mib + high_mib) // 2
        result = subprocess.run(["fallocate", "--keep-size", "--length", f"{size_mib}M", path],
                                capture_output=True, text=True)
        assert result.returncode == 0 or os.strerror(errno.ENOSPC) in result.stderr
        low_mib, high_mib = (size_mib, high_mib) if result.returncode == 0 else (low_mib, size_mib)
    return low_mib


def test_df_shows_the_quota_of_a_directory(cluster: Cluster) -> None:
    root = cluster.mount().path
    inner = root / "outer/inner/run"
    inner.mkdir(parents=True)
    cluster_size_mib = get_totals(root)[0]
    cluster.run_command("quota", "set", "--directory", "/outer", "--bytes", "20M")
    cluster.run_command("quota", "set", "--directory", "/outer/inner", "--bytes", "16M",
                        "--files", "10")
    (inner / "file").write_bytes(os.urandom(4 * MIB))
    assert get_totals(inner) == get_totals(inner / "file") == (16, 4, 12)
    assert (os.statvfs(inner).f_files, os.statvfs(inner).f_ffree) == (10, 8)
    (root / "outer/file").write_bytes(os.urandom(10 * MIB))
    assert get_totals(root / "outer") == (20, 14, 6)
    assert get_totals(inner) == (16, 4, 6)
    assert get_totals(cluster.mount("-o", "subdirectory=outer").path) == (20, 14, 6)
    assert get_totals(root)[0] == cluster_size_mib
    with open(inner / "last", "wb", buffering=0) as file:
        assert len(append_until_refused(file, MIB)) == 6 * MIB
    assert get_totals(inner) == (16, 10, 0)


def test_df_subtracts_the_uncommitted_writes_of_another_mount(cluster: Cluster) -> None:
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "16M")
    writer, reader = cluster.mount().path, cluster.mount().path
    with open(writer / "file", "wb", buffering=0) as file:
        file.write(bytes(10 * MIB))
        assert get_available_bytes(reader) <= 6 * MIB


def test_df_in_a_large_quota_shows_what_the_cluster_has(cluster: Cluster) -> None:
    root = cluster.mount().path
    cluster.run_command("mkdir", "/project")
    cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "1T")
    size_mib, used_mib, available_mib = get_totals(root / "project")
    assert (size_mib, used_mib) == (1 << 20, 0) and 64 < available_mib < 128


@needs_root
def test_df_shows_no_more_than_the_quota_of_the_caller(cluster: Cluster) -> None:
    root = cluster.mount().path
    cluster.run_command("quota", "set", "--user", USER_ID, "--bytes", "8M")
    assert run_as_user(USER_ID, "df", "-BM", "--output=avail", root).stdout.split()[-1] == "8M"
    assert get_available_bytes(root) > 64 * MIB


def test_df_works_in_a_removed_directory(cluster: Cluster) -> None:
    root = cluster.mount().path
    (root / "removed").mkdir()
    descriptor = os.open(root / "removed", os.O_RDONLY)
    (root / "removed").rmdir()
    assert os.fstatvfs(descriptor).f_blocks == os.statvfs(root).f_blocks
    os.close(descriptor)


@pytest.mark.parametrize("mirror_count", [1, 3])
def test_df_follows_the_mirrors_of_a_directory(cluster: Cluster, mirror_count: int) -> None:
    cluster.run_command("mkdir", "/directory", "--mirrors", mirror_count)
    directory = cluster.mount().path / "directory"
    time.sleep(SPACE_REPORT_SECONDS)
    assert get_totals(directory)[0] == 4 * 96 / mirror_count
    with open(directory / "file", "wb") as file:
        write_random_bytes(file.fileno(), get_available_bytes(directory))


@pytest.mark.parametrize("initial_mib", [0, 20])
@pytest.mark.parametrize("stripe_count, min_mib", [(0, 110), (2, 80), (1, 80)])
def test_fallocate_succeeds_only_for_a_range_that_fits(
        cluster: Cluster, stripe_count: int, min_mib: int, initial_mib: int) -> None:
    cluster.start_client().write_file("/file", os.urandom(initial_mib * MIB),
                                      striping={"stripe_count": stripe_count})
    path = cluster.mount().path / "file"
    with open(path, "r+b") as file:
        time.sleep(SPACE_REPORT_SECONDS)
        size_mib = find_largest_allocation(path)
        assert size_mib >= min_mib and path.stat().st_size == initial_mib * MIB
        for length in ((size_mib + 8) * MIB, 1 << 50):
            with expect_errno(errno.ENOSPC):
                os.posix_fallocate(file.fileno(), 0, length)
            assert path.stat().st_size == initial_mib * MIB
        os.posix_fallocate(file.fileno(), 0, size_mib * MIB)
        file.seek(initial_mib * MIB)
        write_random_bytes(file.fileno(), (size_mib - initial_mib) * MIB)


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT])
def test_fallocate_counts_the_holes_of_its_range(cluster: Cluster, error_number: int) -> None:
    if error_number == errno.EDQUOT:
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", "16M")
    with open(cluster.mount().path / "file", "wb") as file:
        os.posix_fallocate(file.fileno(), 1 << 40, MIB)
        with expect_errno(error_number):
            os.posix_fallocate(file.fileno(), 0, 1 << 30)


def test_fallocate_counts_uncommitted_writes_and_no_unused_grant(cluster: Cluster) -> None:
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "16M")
    first, second = cluster.mount().path, cluster.mount().path
    with open(first / "other", "wb", buffering=0) as other, open(second / "file", "wb") as file:
        other.write(bytes(10 * MIB))
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(file.fileno(), 0, 7 * MIB)
        os.posix_fallocate(file.fileno(), 0, 6 * MIB)


def test_fallocate_waits_for_the_space_of_a_removed_file(cluster: Cluster) -> None:
    root = cluster.mount().path
    for _ in range(3):
        with open(root / "file", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 100 * MIB)
            write_random_bytes(file.fileno(), 100 * MIB)
        time.sleep(1)
        (root / "file").unlink()

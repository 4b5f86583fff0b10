"""Hard limits hold across links, moves and removed directories."""

import concurrent.futures
import errno
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from applications.sharing import KIB, MIB, expect_errno, fail_over, get_usage
from applications.test_quotas import append_until_refused
from support.cluster import Cluster
from support.processes import stop_process, wait_until
from support.users import expect_command_error, needs_root


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(data_servers=2)


def create_quota_directory(cluster: Cluster, path: Path, *limits: str) -> Path:
    path.mkdir(exist_ok=True)
    cluster.run_command("quota", "set", "--directory", path, *limits)
    return path


@pytest.mark.parametrize("has_trash", [False, True])
def test_removed_inner_quota_counts_toward_the_outer_one(cluster: Cluster, has_trash: bool) -> None:
    outer = create_quota_directory(cluster, cluster.mount().path / "outer", "--bytes", "4M")
    inner = create_quota_directory(cluster, outer / "inner", "--bytes", "100M")
    cluster.run_command("trash", "set", outer, "--retention", "1d" if has_trash else "0s")
    with open(inner / "file", "wb", buffering=0) as file:
        shutil.rmtree(inner)
        assert len(append_until_refused(file, 64 * KIB)) == 4 * MIB
        os.fsync(file.fileno())
        fail_over(cluster)
        assert get_usage(cluster, "--directory", outer) == (4 * MIB, 1 + has_trash)


@pytest.mark.parametrize("removed_path", ["project/run", "project"])
def test_undelete_at_a_full_quota(cluster: Cluster, removed_path: str) -> None:
    root = cluster.mount().path
    project = create_quota_directory(cluster, root / "project", "--bytes", "1M", "--files", "4")
    cluster.run_command("trash", "set", project, "--retention", "1d")
    (project / "run/empty").mkdir(parents=True)
    (project / "run/empty/file").touch()
    (project / "run/data").write_bytes(bytes(MIB))
    shutil.rmtree(root / removed_path)
    cluster.run_command("undelete", root / removed_path)
    assert get_usage(cluster, "--directory", project) == (MIB, 4)
    assert (project / "run/empty/file").exists()


def test_tree_with_outside_links_does_not_change_its_quota(cluster: Cluster) -> None:
    root = cluster.mount().path
    project = create_quota_directory(cluster, root / "project", "--bytes", "1M")
    (root / "all/run/step").mkdir(parents=True)
    (root / "all/run/step/file").write_bytes(bytes(KIB))
    for name in ("first", "second"):
        subprocess.run(["cp", "-al", root / "all/run", root / "all" / name], check=True)
    for name in ("run", "first", "second"):
        with expect_errno(errno.EXDEV):
            (root / "all" / name).rename(project / name)
    (root / "all/first").rename(root / "first")
    fail_over(cluster)
    with expect_errno(errno.EXDEV):
        (root / "all").rename(project / "all")
    shutil.rmtree(root / "first")
    (root / "all").rename(project / "all")
    with expect_errno(errno.EXDEV):
        (project / "all/second").rename(root / "second")
    assert get_usage(cluster, "--directory", project) == (KIB, 6)


def test_link_from_before_the_quota_is_renamed_within_it(cluster: Cluster) -> None:
    root = cluster.mount().path
    for path in ("project/oldest", "old", "project/new"):
        (root / path).mkdir(parents=True)
    (root / "old/file").write_bytes(bytes(2 * MIB))
    os.link(root / "old/file", root / "project/new/a")
    project = create_quota_directory(cluster, root / "project", "--bytes", "1M")
    (project / "new/a").rename(project / "new/b")
    with expect_errno(errno.EDQUOT):  # The file would count toward this directory.
        (project / "new/b").rename(project / "oldest/b")


@needs_root
@pytest.mark.parametrize("change", ["rename", "rename of the directory", "chown"])
def test_open_file_obeys_the_quota_that_it_enters(cluster: Cluster, change: str) -> None:
    root = cluster.mount().path
    project = create_quota_directory(cluster, root / "project", "--bytes", "1M")
    cluster.run_command("quota", "set", "--user", "1000", "--bytes", "1M")
    (root / "run").mkdir()
    with open(root / "run/file", "wb", buffering=0) as file:
        if change == "chown":
            os.fchown(file.fileno(), 1000, 1000)
        else:
            (root / ("run/file" if change == "rename" else "run")).rename(project / "moved")
        assert len(append_until_refused(file, 64 * KIB)) == MIB


def test_overwrites_after_an_extension_stay_within_the_limit(cluster: Cluster) -> None:
    root, other_root = cluster.mount().path, cluster.mount().path
    path = create_quota_directory(cluster, root / "project", "--bytes", "2M") / "file"
    path.write_bytes(bytes(MIB))
    with open(path, "r+b", buffering=0) as file, expect_errno(errno.EDQUOT):
        os.truncate(other_root / "project/file", 100 * MIB)
        for _ in range(10):
            os.pwrite(file.fileno(), bytes(MIB), 0)
            os.fsync(file.fileno())
    assert get_usage(cluster, "--directory", path.parent)[0] <= 2 * MIB


def test_quota_of_a_directory_whose_name_is_not_utf8(cluster: Cluster) -> None:
    name = os.fsdecode(b"caf\xe9")
    roots = [cluster.mount().path for _ in range(2)]
    create_quota_directory(cluster, roots[0] / name, "--bytes", "8M")
    with (open(roots[0] / name / "a", "wb", buffering=0) as first,
          open(roots[1] / name / "b", "wb", buffering=0) as second,
          concurrent.futures.ThreadPoolExecutor(2) as pool):
        contents = list(pool.map(append_until_refused, (first, second), (64 * KIB,) * 2))
    assert sum(map(len, contents)) == 8 * MIB


def test_leading_zero_does_not_make_a_number_octal(cluster: Cluster) -> None:
    result = cluster.run_json_command("quota", "set", "--user", "1000", "--files", "010")
    assert result["file_limit"] == 10


@needs_root
@pytest.mark.parametrize("change", ["rename", "chown"])
def test_entering_file_leaves_room_for_uncommitted_writes(cluster: Cluster, change: str) -> None:
    root, other_root = cluster.mount().path, cluster.mount().path
    project = create_quota_directory(cluster, root / "project", "--bytes", "8M")
    cluster.run_command("quota", "set", "--user", "1000", "--bytes", "8M")
    (other_root / "large").write_bytes(bytes(7 * MIB))
    (other_root / "fitting").write_bytes(bytes(2 * MIB))

    def enter_quota(name: str) -> None:
        if change == "chown":
            os.chown(other_root / name, 1000, 1000)
        else:
            (other_root / name).rename(other_root / "project" / name)

    with open(project / "output", "wb", buffering=0) as file:
        os.fchown(file.fileno(), 1000, 1000)
        file.write(bytes(5 * MIB))
        with expect_errno(errno.EDQUOT):
            enter_quota("large")
        file.write(bytes(MIB))
        enter_quota("fitting")
    subject = ("--user", "1000") if change == "chown" else ("--directory", project)
    assert get_usage(cluster, *subject) == (8 * MIB, 2)


@pytest.mark.parametrize("overwrites_first", [False, True])
def test_overwrites_beside_a_committed_hole_stay_within_the_limit(cluster: Cluster,
                                                                  overwrites_first: bool) -> None:
    root, other_root = cluster.mount().path, cluster.mount().path
    path = create_quota_directory(cluster, root / "project", "--bytes", "2M") / "file"
    path.write_bytes(bytes(MIB))
    with open(path, "r+b", buffering=0) as file:
        for _ in range(10 if overwrites_first else 0):
            os.pwrite(file.fileno(), bytes(MIB), 0)
        with open(other_root / "project/file", "r+b", buffering=0) as other_file:
            os.pwrite(other_file.fileno(), b"x", 1024 * MIB)
        try:
            for _ in range(10):
                os.pwrite(file.fileno(), bytes(MIB), 0)
        except OSError as error:
            assert error.errno == errno.EDQUOT
    assert MIB < get_usage(cluster, "--directory", path.parent)[0] <= 2 * MIB


@pytest.mark.parametrize("other_retention", ["0s", "1d"])
def test_trash_entry_counts_toward_its_own_directory(cluster: Cluster,
                                                     other_retention: str) -> None:
    root = cluster.mount().path
    for name, retention in (("ocean", "1d"), ("ice", other_retention)):
        create_quota_directory(cluster, root / name, "--bytes", "8M")
        cluster.run_command("trash", "set", root / name, "--retention", retention)
    (root / "ocean/file").write_bytes(bytes(MIB))
    os.link(root / "ocean/file", root / "ocean/link")
    (root / "ocean/file").unlink()
    (root / "ocean/link").rename(root / "ice/moved")
    expect_command_error(cluster, "different directory quotas", "undelete", "/ocean/file")
    (root / "ice/moved").unlink()
    cluster.run_command("trash", "purge", "/ice")
    fail_over(cluster)
    assert get_usage(cluster, "--directory", "/ocean") == (MIB, 1)
    assert get_usage(cluster, "--directory", "/ice") == (0, 0)


def test_undelete_restores_links_from_before_a_quota(cluster: Cluster) -> None:
    project = cluster.mount().path / "project"
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    for name in ("inputs", "run"):
        (project / name).mkdir(parents=True)
    (project / "inputs/grid").write_text("grid")
    os.link(project / "inputs/grid", project / "run/grid")
    create_quota_directory(cluster, project / "run", "--bytes", "1M")
    shutil.rmtree(project)
    cluster.run_command("undelete", project)
    assert (project / "run/grid").samefile(project / "inputs/grid")


def test_lowering_a_limit_waits_for_the_writers(cluster: Cluster) -> None:
    mount = cluster.mount()
    project = create_quota_directory(cluster, mount.path / "project", "--bytes", "1G")
    # A descriptor of this process would block the start of a command while the mount is stopped.
    with (subprocess.Popen(["sh", "-c", 'exec cat > "$0"', project / "file"],
                           stdin=subprocess.PIPE) as writer,
          concurrent.futures.ThreadPoolExecutor(1) as pool):
        writer.stdin.write(b"x")
        writer.stdin.flush()
        wait_until(lambda: os.listdir(project) and (project / "file").stat().st_size,
                   "the writer has written")
        stop_process(mount.process.pid)
        try:
            command = pool.submit(cluster.run_command, "quota", "set", "--directory", "/project",
                                  "--bytes", "1M")
            assert not concurrent.futures.wait([command], timeout=2).done
        finally:
            mount.process.send_signal(signal.SIGCONT)
        command.result()
        writer.communicate(bytes(2 * MIB))
    assert writer.returncode != 0 and get_usage(cluster, "--directory", project)[0] <= MIB

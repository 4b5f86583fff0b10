"""`undelete` and `trash` act on the entries that were asked for."""

import os
import shutil
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.users import expect_command_error, needs_root, run_as_user


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    return cluster


def read_files(directory: Path) -> dict[str, str]:
    return {path.name: path.read_text() for path in directory.iterdir()}


def test_id_selects_one_version_of_a_tree(cluster: Cluster) -> None:
    root = cluster.mount().path
    for version in "123":
        (root / "run").mkdir()
        for name in ("checkpoint", f"log{version}"):
            (root / "run" / name).write_text(version)
        shutil.rmtree(root / "run")
    entries = cluster.run_json_command("trash", "list", "/run")["entries"]
    ids = dict(zip("123", [entry["id"] for entry in entries if entry["path"] == "/run"]))
    for version in "213":
        cluster.run_command("undelete", "/run", "--id", ids[version], "--to", f"/{version}")
        assert read_files(root / version) == {"checkpoint": version, f"log{version}": version}


@pytest.mark.parametrize("path", ["/output", "/"])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_older_symlink_does_not_hide_a_tree(cluster: Cluster, path: str, is_renamed: bool) -> None:
    output = cluster.mount().path / "output"
    output.symlink_to("scratch")
    output.unlink()
    output.mkdir()
    (output / "checkpoint").write_text("saved")
    (output / "checkpoint").unlink()
    if is_renamed:
        output.rename(output.with_name("renamed"))
    cluster.run_command("undelete", path)
    assert read_files(output) == {"checkpoint": "saved"}


def test_temporary_file_of_a_failed_copy_stays_in_the_trash(cluster: Cluster) -> None:
    root = cluster.mount().path
    cluster.run_command("put", "-", "/file", input="content")
    cluster.run_command("rm", "/file")
    with open(os.devnull, "w") as unreadable_input:
        assert cluster.run_command("put", "-", "/new", stdin=unreadable_input,
                                   check=False).returncode == 1
    assert cluster.run_json_command("trash", "list", "/")["entry_count"] == 2
    cluster.run_command("undelete", "/")
    assert os.listdir(root) == ["file"]


@needs_root
@pytest.mark.parametrize("has_key", [False, True])
def test_private_files_do_not_return_into_a_less_private_directory(cluster: Cluster,
                                                                   has_key: bool) -> None:
    directory = cluster.mount().path / "private"
    if not has_key:
        del cluster.environment["LEASEFS_CONFIG"]
    directory.mkdir(0o700)
    (directory / "run").mkdir()
    (directory / "run/file").write_text("secret")
    os.chown(directory, 1000, 1000)
    shutil.rmtree(directory)
    directory.mkdir()
    for user_id, mode in ((1001, 0o700), (1000, 0o755)):
        os.chown(directory, user_id, user_id)
        directory.chmod(mode)
        for path in (directory.parent, directory, directory / "run/file"):
            expect_command_error(cluster, "another owner or a wider mode", "undelete", path)
        assert os.listdir(directory) == []
    directory.chmod(0o700)
    cluster.run_command("undelete", directory)
    assert read_files(directory / "run") == {"file": "secret"}


def test_misleading_arguments_are_refused(cluster: Cluster) -> None:
    expect_command_error(cluster, "ambiguous", "trash", "set", "/", "--retention", "3M")
    expect_command_error(cluster, "inherit", "trash", "set", "/", "--inherit=false")
    expect_command_error(cluster, "no entry", "trash", "purge", "/", "--id", "123456")
    assert cluster.run_json_command("trash", "list", "/")["retention_s"] == 86400


def run_script(user_id: int, directory: Path, script: str) -> None:
    result = run_as_user(user_id, "sh", "-ec", f'cd "$0"; {script}', directory)
    assert result.returncode == 0, result.stderr


@needs_root
@pytest.mark.parametrize("removal, replacement", [
    ("rm -r run", "mkdir run; rmdir run; mkdir run"),
    ("rm -r run", "mkdir run; rmdir run"),
    ("rm run/file; mv run renamed", "mkdir run"),
])
def test_private_file_stays_private_after_its_directory_is_replaced(
        cluster: Cluster, removal: str, replacement: str) -> None:
    root = cluster.mount().path
    root.chmod(0o1777)
    run_script(2000, root, f"mkdir -m 700 run; echo secret > run/file; {removal}")
    run_script(2002, root, replacement)
    expect_command_error(cluster, "another owner or a wider mode", "undelete", "/run")
    assert os.listdir(root / "run") == []
    cluster.run_command("undelete", "/run/file", "--to", "/chosen")
    assert (root / "chosen").read_text() == "secret\n"


def test_tree_returns_after_its_mode_was_widened(cluster: Cluster) -> None:
    run = cluster.mount().path / "run"
    run.mkdir(0o700)
    (run / "file").write_text("saved")
    (run / "file").unlink()
    run.chmod(0o755)
    run.rmdir()
    cluster.run_command("undelete", run)
    assert read_files(run) == {"file": "saved"}


def test_file_returns_with_the_directory_that_held_it(cluster: Cluster) -> None:
    run = cluster.mount().path / "run"
    run.mkdir(0o700)
    (run / "file").write_text("secret")
    shutil.rmtree(run)
    run.mkdir()
    run.rmdir()
    cluster.run_command("undelete", run / "file")
    assert (run.stat().st_mode & 0o777, read_files(run)) == (0o700, {"file": "secret"})


def test_id_excludes_the_entries_of_a_renamed_directory(cluster: Cluster) -> None:
    root = cluster.mount().path
    for name in ("next", "run"):
        (root / name).mkdir()
        (root / name / f"{name}.log").write_text(name)
    (root / "run/run.log").unlink()
    (root / "run").rename(root / "previous")
    (root / "next").rename(root / "run")
    shutil.rmtree(root / "run")
    entries = cluster.run_json_command("trash", "list", "/run")["entries"]
    (entry_id,) = [entry["id"] for entry in entries if entry["path"] == "/run"]
    expect_command_error(cluster, "neither exists", "undelete", "/run", "--to", "/run/old")
    cluster.run_command("undelete", "/run", "--id", entry_id)
    assert read_files(root / "run") == {"next.log": "next"}

"""`fsck` covers every file that can still be read or undeleted."""

import os
import shutil
import subprocess
from pathlib import Path

from support.cluster import Cluster, parse_json_output
from support.users import needs_root, run_as_user


def list_problem_subjects(cluster: Cluster, *arguments: object) -> set[str]:
    result = cluster.run_command("fsck", *arguments, "--json", check=False)
    subjects = {problem["subject"] for problem in parse_json_output(result.stdout)["problems"]}
    assert result.returncode == bool(subjects)
    return subjects


def test_files_without_a_plain_path(start_cluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    root = cluster.mount().path
    (root / "project").mkdir()
    (root / "link").symlink_to("project")
    cluster.run_command("trash", "set", "/project", "--retention", "1d")
    for name in ("project/named", "project/deleted", "open"):
        (root / name).write_text("content")
    with open(root / "open", "r+") as file:
        (root / "open").unlink()
        (root / "project/deleted").unlink()
        entry_id = cluster.run_json_command("trash", "list", "/")["entries"][0]["id"]
        deleted = f"/project/deleted (trash entry {entry_id})"
        assert list_problem_subjects(cluster) == set()
        cluster.kill_nodes("ds1")
        cluster.wait_for_server_state("ds1", "down")
        assert list_problem_subjects(cluster, "/link") == {"/link/named", deleted}
        assert list_problem_subjects(cluster) == {
            "/project/named", deleted, f"inode {os.fstat(file.fileno()).st_ino}"}


def run_as_operator(cluster: Cluster, directory: Path,
                    *arguments: str) -> subprocess.CompletedProcess[str]:
    """The operator is not root."""
    for path in (cluster.config_path, cluster.directory / "operator.key", cluster.binary):
        os.chown(shutil.copy(path, directory), 1000, 1000)
    return run_as_user(1000, directory / "leasefs", *arguments, "--json", "--config",
                       directory / "client.toml")


@needs_root
def test_operator_who_is_not_root(start_cluster, work_directory: Path) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    root = cluster.mount().path
    (root / "private").mkdir(0o700)
    (root / "private/file").write_text("content")
    result = run_as_operator(cluster, work_directory, "fsck")
    assert result.returncode == 0, result.stderr
    assert parse_json_output(result.stdout)["file_count"] == 1


@needs_root
def test_du_reports_the_readable_part_and_fails(start_cluster, work_directory: Path) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    root = cluster.mount().path
    (root / "private").mkdir(0o700)
    (root / "public").write_text("content")
    result = run_as_operator(cluster, work_directory, "du", "/")
    assert result.returncode == 1 and "/private" in result.stderr
    assert parse_json_output(result.stdout)["size_bytes"] == len("content")

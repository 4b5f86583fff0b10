"""Commands touch only the entries that their arguments name."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from support.build import BINARY
from support.cluster import Cluster
from support.processes import pause_process
from support.users import expect_command_error, needs_root


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


def write_file(path: Path, content: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content)


def test_empty_path_does_not_name_the_root(cluster: Cluster, work_directory: Path) -> None:
    root = cluster.mount().path
    for path in (root / "file", root / "run/file", work_directory / "file"):
        write_file(path, str(path))
    for empty in ("", "leasefs:"):
        for arguments in (
                ["mv", "/run/file", empty], ["put", work_directory / "file", empty],
                ["striping", "set", "-r", empty, "--mirrors", "1"], ["mkdir", "-p", empty],
                ["trash", "purge", empty], ["undelete", "/run", "--to", empty], ["du", empty],
                ["quota", "set", "--directory", empty, "--files", "1"]):
            expect_command_error(cluster, "is empty", *arguments)
    expect_command_error(cluster, "is empty", "get", "/file", "")
    assert (root / "file").read_text() == str(root / "file")


def test_symlink_with_slash_is_not_removed(cluster: Cluster, work_directory: Path) -> None:
    root = cluster.mount().path
    local_directory = work_directory / "scratch"
    local_directory.mkdir()
    twin_file = root / local_directory.relative_to("/") / "file"
    write_file(twin_file, "saved")
    write_file(root / "run/file", "saved")
    (root / "outside").symlink_to(local_directory)
    (root / "inside").symlink_to("run")
    for prefix in (root, "leasefs:"):
        for name in ("outside", "inside"):
            assert cluster.run_command("rm", "-rf", f"{prefix}/{name}/", check=False).returncode
    assert twin_file.exists() and (root / "run/file").exists()


def test_keyless_trash_follows_symlink_with_slash(cluster: Cluster) -> None:
    root = cluster.mount().path
    write_file(root / "run/file", "saved")
    (root / "link").symlink_to(root / "run")
    cluster.run_command("trash", "set", "/run", "--retention", "1d")
    (root / "run/file").unlink()
    del cluster.environment["LEASEFS_CONFIG"]
    assert cluster.run_json_command("trash", "list", f"{root}/link/")["entry_count"] == 1
    cluster.run_command("undelete", f"{root}/link/")
    assert (root / "run/file").read_text() == "saved"


def test_symlink_to_directory_receives_entries(cluster: Cluster, work_directory: Path) -> None:
    root = cluster.mount().path
    for path in (root / "a", root / "b", work_directory / "c"):
        write_file(path, path.name)
    (root / "archive").mkdir()
    (root / "link").symlink_to(root / "archive")
    cluster.run_command("mv", root / "a", root / "link")
    cluster.run_command("put", work_directory / "c", root / "link")
    expect_command_error(cluster, "symbolic link", "mv", "/b", "/link")
    expect_command_error(cluster, "symbolic link", "put", work_directory / "c", "/link")
    assert (root / "link").is_symlink() and sorted(os.listdir(root / "archive")) == ["a", "c"]


def test_file_is_not_replaced_by_its_own_symlink(cluster: Cluster) -> None:
    root = cluster.mount().path
    write_file(root / "file", "saved")
    (root / "link").symlink_to(root / "file")
    expect_command_error(cluster, "same file", "mv", root / "link", root / "file")
    assert (root / "file").read_text() == "saved"


def test_relative_path_in_renamed_directory(cluster: Cluster, monkeypatch) -> None:
    root, other_root = cluster.mount().path, cluster.mount().path
    write_file(other_root / "run/checkpoint", "old")
    monkeypatch.chdir(root / "run")
    (other_root / "run").rename(other_root / "run.old")
    for name in ("checkpoint", "copy"):
        write_file(other_root / "run" / name, "new")
    assert cluster.run_json_command("quota", "set", "--directory", ".", "--files", "9")["name"] == (
        "/run.old")
    cluster.run_command("get", "checkpoint", "copy")
    cluster.run_command("rm", "checkpoint")
    assert [entry["name"] for entry in cluster.run_json_command("ls")["entries"]] == ["copy"]
    assert (other_root / "run.old/copy").read_text() == "old"
    assert [path.read_text() for path in (other_root / "run").iterdir()] == ["new", "new"]


@needs_root
@pytest.mark.parametrize("is_alive", [True, False])
def test_relative_path_on_detached_mount(cluster: Cluster, is_alive: bool) -> None:
    mount = cluster.mount()
    for name in ("output/file", "run/output/file"):
        write_file(mount.path / name, "saved")
    # The private namespace keeps no leasefs mount, not even those of other tests.
    script = f"""cd run && echo ready && read line &&
        findmnt -rn -t fuse.leasefs -o TARGET | while read -r path; do
            umount --lazy --no-canonicalize --internal-only "$(printf %b "$path")"; done
        exec "{cluster.binary}" rm -r output"""
    process = cluster.start_process(["unshare", "--mount", "bash", "-c", script], "rm",
                                    cwd=mount.path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"ready\n"
    if not is_alive:
        mount.process.kill()
        mount.process.wait()
    process.communicate(b"\n")
    cluster.run_command("stat", "/output/file")
    assert (process.returncode == 0) == is_alive
    assert len(cluster.run_json_command("ls", "/run")["entries"]) == (0 if is_alive else 1)


def test_recursive_removal_stays_in_its_tree(cluster: Cluster) -> None:
    root = cluster.mount().path
    logs = root / "scratch/logs"
    write_file(root / "scratch/results/checkpoint", "saved")
    logs.mkdir()
    for index in range(300):
        os.mknod(logs / f"{index:03}")
    process = cluster.start_command("rm", "-rf", "/scratch")
    while True:
        with pause_process(process.pid):
            if (logs / "000").exists():
                continue
            (root / "scratch/results").rename(root / "archive")
            (root / "scratch/results").symlink_to("../archive")
            (logs / "299").unlink()
            break
    assert process.wait() == 0
    assert os.listdir(root) == ["archive"] and (root / "archive/checkpoint").read_text() == "saved"


def test_tree_beyond_the_path_limit(cluster: Cluster, monkeypatch) -> None:
    root = cluster.mount().path
    monkeypatch.chdir(root)
    for name in ["top"] + ["d" * 250] * 20:
        os.mkdir(name)
        os.chdir(name)
    cluster.run_command("put", "-", "file", input="content")
    os.chdir("/")
    assert cluster.run_json_command("du", "/")["size_bytes"] == 7
    assert cluster.run_json_command("fsck")["file_count"] == 1
    for path in ("/top", root / "top"):
        result = cluster.run_json_command("striping", "set", "-r", path, "--mirrors", "1")
        assert result["directory_count"] == 21
    assert cluster.run_json_command("rm", "-r", "/top")["removed_count"] == 22


def test_key_file_of_another_cluster_is_refused(cluster: Cluster, work_directory: Path) -> None:
    cluster.run_command("keygen", "--dir", work_directory / "keys")
    expect_command_error(cluster, "another cluster", "key", "revoke",
                         work_directory / "keys/client.key")
    assert not any(key["is_revoked"] for key in cluster.run_json_command("key", "list")["keys"])
    assert cluster.run_json_command("key", "revoke", cluster.directory / "client.key")["is_revoked"]


@pytest.mark.parametrize("name", ["a\x1b[2J\nb", "a\x9b2J", "a\udc9b2J", "a\x7f"])
def test_names_stay_text(cluster: Cluster, name: str) -> None:
    cluster.run_command("mkdir", "-p", f"/{name}/child")
    outputs = [cluster.run_command("rm", f"/{name}", check=False).stderr,
               cluster.run_command("ls", "/", f"/{name}", check=False).stderr.split("Run with")[0],
               cluster.run_command("ls", "/").stdout.split("\n", 1)[1],
               cluster.run_command("ls", "/", "--json").stdout]
    for output in outputs:
        assert output.endswith("\n") and output[:-1].isprintable(), output
    assert json.loads(outputs[-1])["entries"][0]["name"] == name.replace("\udc9b", "\ufffd")


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
def test_unwritten_output_is_an_error(cluster: Cluster, redirection: str) -> None:
    cluster.run_command("put", "-", "/file", input="content")
    for arguments in ("ls /", "du / --json", "status", "quota show", "fsck", "get /file -",
                      "top -n 1 --interval 10ms", "--version",
                      f"keygen --dir {cluster.directory}"):
        result = cluster.run_command("-c", f'"$0" {arguments} {redirection}', cluster.binary,
                                     binary="sh", check=False)
        assert result.returncode == 1 and "write" in result.stderr, (arguments, result.stderr)


# CLI11 has a meaning for each of these.
PARSER_WORDS = ["[old]", "[run1,run2]", "[]", "++", "%%", "{}", "\x01old", "rm", "a b"]


def test_names_reach_a_command_as_typed(cluster: Cluster) -> None:
    root = cluster.mount().path
    kept_names = ["old", "run1", "run2"]
    for name in kept_names + PARSER_WORDS + ["-f", "--json"]:
        cluster.run_command("mkdir", "--", name, cwd=root)
    cluster.run_command("rm", "-r", *PARSER_WORDS, "--", "-f", "--json", cwd=root)
    assert sorted(os.listdir(root)) == kept_names


def test_run_passes_its_arguments_as_typed() -> None:
    arguments = [*PARSER_WORDS, "", "--", "--help", "--name=", "[:space:]"]
    output = subprocess.check_output([BINARY, "run", "--", "printf", r"%s\0", *arguments],
                                     text=True)
    assert output.split("\0")[:-1] == arguments


def test_empty_value_does_not_take_the_next_argument(cluster: Cluster) -> None:
    write_file(cluster.mount().path / "run/--dry-run", "saved")
    expect_command_error(cluster, "has 0 bytes", "purge", "leasefs:/run", "--older-than", "0",
                         "--name=", "--dry-run")
    for number in ("", "-1", "[7]", "0x7"):
        expect_command_error(cluster, "decimal number", "lost-found", "remove", "--", number)
    cluster.run_command("stat", "/run/--dry-run")


def list_tree_commands(path: object) -> list[list[object]]:
    return [["purge", path, "--older-than", "0", "--name", "file"], ["accept-loss", "-r", path],
            ["migrate", "-r", path, "--mirrors", "1"],
            ["striping", "set", "-r", path, "--mirrors", "1"], ["rm", "-rf", path],
            ["trash", "purge", path], ["undelete", path],
            ["trash", "set", path, "--retention", "0s"]]


def test_tree_commands_refuse_a_path_that_may_mean_another_tree(
        cluster: Cluster, work_directory: Path) -> None:
    root = cluster.mount().path
    unused_mount_point = work_directory / "unmounted"
    unused_mount_point.mkdir()
    twin_file = root / unused_mount_point.relative_to("/") / "tree/file"
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    for path in (twin_file, root / "tree/file", root / "tree/deleted"):
        write_file(path, "saved")
    (root / "tree/deleted").unlink()
    (root / "link").symlink_to("tree")
    (work_directory / "local_link").symlink_to(root / "tree")
    unmounted_paths = [".", "tree", unused_mount_point / "tree", work_directory / "local_link"]
    link_paths = [f"{root}/link/", f"{root}/link/.", "/link/", "leasefs:/link/./",
                  f"{work_directory}/local_link/"]
    for path in unmounted_paths + link_paths:
        # The last two commands may follow a link.
        for arguments in list_tree_commands(path)[:-2 if path in link_paths else None]:
            result = cluster.run_command(*arguments, cwd=work_directory, check=False)
            assert result.returncode == 1, arguments
            assert re.search("not on a mount|without its mount|symbolic link", result.stderr)
    for arguments in list_tree_commands(root / "link")[:4]:
        expect_command_error(cluster, "follows no final symbolic link", *arguments)
    assert twin_file.exists() and os.listdir(root / "tree") == ["file"]
    assert cluster.run_json_command("trash", "list", "/")["entry_count"] == 1
    assert cluster.run_json_command("striping", "show", "/tree/file")["mirror_count"] == 2
    cluster.run_command("rm", "-r", f"leasefs:{unused_mount_point}/tree", root / "link")
    assert not twin_file.exists() and (root / "tree/file").exists()

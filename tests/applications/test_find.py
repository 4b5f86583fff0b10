"""`leasefs find` and `leasefs purge`. tests/unit/metadata/find_test.cpp covers the ages."""

import json
import os
import subprocess

from applications.sharing import fail_over
from support.processes import wait_until
from support.users import KeyHolder, expect_command_error, needs_root

USER_ID = 54321


def list_paths(result):
    return [entry["path"] for entry in result["entries"]]


def wait_for_matches(cluster, expected_paths, *arguments):
    """A closed file keeps its layout for a moment, during which it counts as open."""
    wait_until(lambda: list_paths(cluster.run_json_command(
        "find", *arguments, "--type", "file", "--older-than", "1ms")) == expected_paths,
        f"{expected_paths[:3]} are unused")


def test_find_filters_and_prints_any_name(cluster):
    root = cluster.mount().path
    (root / "run/empty").mkdir(parents=True)
    (root / "run/large.nc").write_bytes(bytes(2048))
    (root / "run/line\nbreak").touch()
    (root / "latest").symlink_to("run")

    def find_lines(*arguments):
        return cluster.run_command("find", *arguments).stdout.splitlines()

    assert len(find_lines("/")) == len(find_lines("/", "--newer-than", "1d")) == 5
    assert len(find_lines("/", "--user", os.getuid(), "--group", os.getgid())) == 5
    assert find_lines("/", "--user", USER_ID) == find_lines("/", "--older-than", "1d") == []
    assert find_lines("/", "--larger-than", "1K") == ["/run/large.nc"]
    assert find_lines(root / "run", "--name", "*.nc") == [f"{root}/run/large.nc"]
    assert find_lines("/run/", "--type", "directory") == ["/run/empty"]
    output = cluster.run_command("find", "/", "--smaller-than", "1", "--print0").stdout
    assert output == "/run/line\nbreak\0"
    result = cluster.run_json_command("find", "/", "--type", "file")
    assert list_paths(result) == ["/run/large.nc", "/run/line\nbreak"]
    assert (result["examined_count"], result["matched_bytes"]) == (5, 2048)


def test_each_kind_of_read_updates_an_old_access_time(cluster):
    root = cluster.mount().path
    names = ["cat", "get", "read_write", "executed"]
    for name in [*names, "stat"]:
        (root / name).write_text("#!/bin/sh\n")
        (root / name).chmod(0o755)
        os.utime(root / name, (1, 1))
    root = cluster.mount().path
    subprocess.run(["cat", root / "cat"], check=True)
    cluster.run_command("get", "/get", cluster.directory / "copy")
    (root / "read_write").open("r+").close()
    (root / "stat").stat()
    wait_until(lambda: subprocess.run(["env", root / "executed"]).returncode == 0,
               "the writer has closed the script")
    root = cluster.mount().path
    assert sorted(path.name for path in root.iterdir() if path.stat().st_atime > 1) == sorted(names)


def test_purge_keeps_open_files_and_uses_the_trash(cluster):
    root = cluster.mount().path
    (root / "scratch/run").mkdir(parents=True)
    for name in ["scratch/run/old", "scratch/open", "outside"]:
        (root / name).write_text(name)
    (root / "scratch/link").symlink_to("..")
    cluster.run_command("trash", "set", "/scratch", "--retention", "7d")
    with open(cluster.mount().path / "scratch/open"):
        wait_for_matches(cluster, ["/scratch/run/old"], "/scratch")
        assert not cluster.run_json_command("purge", "/scratch", "--older-than", "1d")["entries"]
        arguments = ["purge", "/scratch", "--older-than", "1ms"]
        assert cluster.run_command(*arguments, "--dry-run").stdout == "/scratch/run/old\n"
        result = cluster.run_json_command(*arguments)
        assert (list_paths(result), result["removed_bytes"]) == (["/scratch/run/old"], 15)
        result = cluster.run_json_command("purge", "/", "--older-than", "0", "--name", "open")
        assert (result["removed_count"], result["open_count"]) == (0, 1)
    assert sorted(os.listdir(root / "scratch")) == ["link", "open", "run"]
    assert not (root / "scratch/run/old").exists()
    cluster.run_command("undelete", "/scratch/run/old")
    assert (root / "scratch/run/old").read_text() == "scratch/run/old"


def test_purge_continues_after_a_failover(cluster):
    mount = cluster.mount()
    (mount.path / "kept").touch()
    names = [f"{index:0240}.tmp" for index in range(1000)]
    for name in names:
        os.link(mount.path / "kept", mount.path / name)
    mount.unmount()
    wait_for_matches(cluster, ["/kept"], "/", "--name", "kept")
    command = [cluster.binary, "purge", "/", "--older-than", "0", "--name", "*.tmp", "--json"]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, bufsize=0,
                          pipesize=4096) as process:
        output = process.stdout.read(100)  # The full pipe blocks the command in its first page.
        assert len(cluster.run_json_command("find", "/")["entries"]) > 1
        fail_over(cluster)
        output += process.stdout.read()
    assert process.returncode == 0
    result = json.loads(output)
    assert result["removed_count"] + result["absent_count"] == len(names)
    assert cluster.run_command("find", "/").stdout == "/kept\n"


@needs_root
def test_user_purges_only_what_rm_could_remove(cluster):
    root = cluster.mount().path
    for name, mode in [("own", 0o755), ("private", 0o700), ("public", 0o755)]:
        (root / name).mkdir()
        (root / name / "file").touch()
        (root / name).chmod(mode)
    os.chown(root / "own", USER_ID, USER_ID)
    wait_for_matches(cluster, ["/own/file", "/private/file", "/public/file"], "/")
    user = KeyHolder(cluster, f"user-{USER_ID}")
    result = user.run_command("purge", "/", "--older-than", "1ms", check=False)
    assert (result.returncode, result.stdout) == (1, "/own/file\n")
    assert "/private: permission denied" in result.stderr
    assert "/public/file: no permission" in result.stderr
    expect_command_error(user, "permission denied", "find", "/private")


def test_purge_refuses_a_relative_path_outside_a_mount(cluster):
    root = cluster.mount().path
    (root / "file").touch()
    wait_for_matches(cluster, ["/file"], "/")
    for path in [".", "./", ".."]:
        result = cluster.run_command("purge", path, "--older-than", "1ms", check=False,
                                     cwd=cluster.directory)
        assert result.returncode != 0 and "not on a mount" in result.stderr, result.stderr
    assert os.listdir(root) == ["file"]
    (cluster.directory / "link").symlink_to(root)
    expect_command_error(cluster, "symbolic link", "purge", f"{cluster.directory}/link/",
                         "--older-than", "1ms")
    for path, working_directory in [(".", root), ("leasefs:/", "/")]:
        result = cluster.run_json_command("purge", path, "--older-than", "1d",
                                          cwd=working_directory)
        assert result["examined_count"] == 1


def test_bad_input_removes_nothing(cluster):
    root = cluster.mount().path
    (root / "file").touch()
    (root / "link").symlink_to(".")
    for message, *arguments in [
            ("--older-than is required", "/"),
            ("--older-than is required", "/", "--name", "file"),
            ("selects every file", "/", "--older-than", "0"),
            ("selects every file", "/", "--older-than", "0d", "--name", "*"),
            ("invalid duration", "/", "--older-than", "30"),
            ("invalid duration", "/", "--older-than=-1d"),
            ("invalid duration", "/", "--older-than", ""),
            ("ambiguous", "/", "--older-than", "6M"),
            ("is empty", "", "--older-than", "1ms"),
            ("is empty", "/", "--older-than", "1ms", "--user", ""),
            ("no-such-user", "/", "--older-than", "1ms", "--user", "no-such-user"),
            ("--name has 0 bytes", "/", "--older-than", "1ms", "--name", ""),
            ("path component", "/", "--older-than", "1ms", "--name", "a/b"),
            ("must exceed", "/", "--older-than", "1ms", "--smaller-than", "0"),
            ("not a directory", "/file", "--older-than", "1ms"),
            ("not a directory", "/link", "--older-than", "1ms"),
            ("not a directory", "/link/", "--older-than", "1ms"),
            ("not a directory", f"{root}/link/", "--older-than", "1ms"),
            ("/absent", "/absent", "--older-than", "1ms")]:
        expect_command_error(cluster, message, "purge", *arguments)
    assert sorted(os.listdir(root)) == ["file", "link"]

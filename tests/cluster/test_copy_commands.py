"""`put` and `get` replace a destination only with a complete copy, and keep its permissions."""

import os
import re
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.processes import pause_process, wait_until
from support.users import KeyHolder, expect_command_error, needs_root


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


def get_permissions(path: Path) -> tuple[int, int, int]:
    status = path.stat()
    return status.st_uid, status.st_gid, status.st_mode & 0o7777


def is_reading_pipe(pid: int) -> bool:
    return "pipe" in Path(f"/proc/{pid}/wchan").read_text()


def start_put(cluster: Cluster, directory: Path, name: str) -> subprocess.Popen:
    """Returns once the command has created its temporary file, and waits for input."""
    process = cluster.start_process([cluster.binary, "put", "-", directory / name], "put",
                                    stdin=subprocess.PIPE)
    wait_until(lambda: is_reading_pipe(process.pid), "the command waits for input")
    return process


@needs_root
def test_destination_keeps_its_permissions(cluster: Cluster, work_directory: Path) -> None:
    root = cluster.mount().path
    cluster.run_command("put", "-", "/source", input="new")
    for path in (root / "private", work_directory / "private"):
        path.write_text("old")
        os.chown(path, 1000, 1001)
        path.chmod(0o640)
    cluster.run_command("put", root / "source", "/private")
    cluster.run_command("get", "/source", work_directory / "private")
    for path in (root / "private", work_directory / "private"):
        assert path.read_text() == "new" and get_permissions(path) == (1000, 1001, 0o640)


@needs_root
def test_another_group_gains_no_rights(cluster: Cluster) -> None:
    root = cluster.mount().path
    root.chmod(0o777)
    (root / "file").touch()
    os.chown(root / "file", 1, 1001)
    (root / "file").chmod(0o660)
    KeyHolder(cluster, "user-1").run_command("put", "-", "/file", input="new")
    assert get_permissions(root / "file") == (1, 1, 0o600)


def test_get_keeps_the_acl(cluster: Cluster, work_directory: Path) -> None:
    path = work_directory / "file"
    path.touch()
    # Version 2, then the owner, user 1000, the group, the mask and others.
    acl = struct.pack("<I" + "HHi" * 5, 2, 1, 6, -1, 2, 4, 1000, 4, 0, -1, 16, 4, -1, 32, 0, -1)
    try:
        os.setxattr(path, "system.posix_acl_access", acl)
    except OSError as error:
        pytest.skip(f"the local file system has no ACLs: {error}")
    cluster.run_command("put", "-", "/source", input="new")
    cluster.run_command("get", "/source", path)
    assert path.read_text() == "new" and os.getxattr(path, "system.posix_acl_access") == acl


def test_new_entries_obey_the_umask(cluster: Cluster) -> None:
    root = cluster.mount().path
    cluster.run_command("mkdir", "-p", "/a/b", umask=0o027)
    cluster.run_command("put", "-", "/stream", input="", umask=0o027)
    (root / "stream").chmod((root / "stream").stat().st_mode | 0o111)
    cluster.run_command("put", root / "stream", "/copy", umask=0o077)
    modes = [get_permissions(root / name)[2] for name in ("a", "a/b", "stream", "copy")]
    assert modes == [0o750, 0o750, 0o751, 0o700]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_put_that_is_interrupted_without_input(cluster: Cluster, signal_number: int) -> None:
    root = cluster.mount().path
    (root / "file").write_text("old")
    process = start_put(cluster, root, "file")
    # The signal arrives after the end of the input, while the command waits for the server.
    with pause_process(cluster.get_pid("mds0")):
        process.stdin.close()
        wait_until(lambda: not is_reading_pipe(process.pid), "the command has read its input")
        process.send_signal(signal_number)
    assert process.wait() == 1
    assert os.listdir(root) == ["file"] and (root / "file").read_text() == "old"


def test_put_follows_its_renamed_directory(cluster: Cluster) -> None:
    root = cluster.mount().path
    (root / "run").mkdir()
    process = start_put(cluster, root / "run", "file")
    (root / "run").rename(root / "renamed")
    process.communicate(b"content")
    assert os.listdir(root / "renamed") == ["file"] and process.returncode == 0


@pytest.mark.parametrize("destination", ["/dev/stdout", "/dev/fd/1", "/proc/$$/fd/1"])
def test_get_to_a_descriptor_keeps_its_file(cluster: Cluster, work_directory: Path,
                                            destination: str) -> None:
    cluster.run_command("put", "-", "/file", input="content\n")
    redirection = ">>" if "$$" in destination else ">"
    script = f'exec {redirection}"$1"; echo start; "$0" get /file {destination}; echo end $?'
    cluster.run_command("-c", script, cluster.binary, work_directory / "log", binary="sh")
    assert (work_directory / "log").read_text() == "start\ncontent\nend 0\n"


def test_get_refuses_a_dangling_symlink(cluster: Cluster, work_directory: Path) -> None:
    cluster.run_command("put", "-", "/file", input="content")
    (work_directory / "link").symlink_to("missing")
    expect_command_error(cluster, "dangling", "get", "/file", work_directory / "link")


@pytest.mark.parametrize("system_call", ["fsync", "close"])
def test_get_keeps_the_destination_if_saving_fails(cluster: Cluster, work_directory: Path,
                                                   system_call: str) -> None:
    cluster.run_command("put", "-", "/file", input="new")
    path, trace_path = work_directory / "output/file", work_directory / "trace"
    path.parent.mkdir()

    def run_get(*strace_options: str) -> subprocess.CompletedProcess:
        path.write_text("old")
        return cluster.run_command(
            "-y", "-o", trace_path, "-E", "LSAN_OPTIONS=detect_leaks=0", f"--trace={system_call}",
            *strace_options, cluster.binary, "get", "leasefs:/file", path, binary="strace",
            check=False)

    assert run_get().returncode == 0
    numbers = [number for number, line in enumerate(trace_path.read_text().splitlines(), 1)
               if re.search(r"\.leasefs-\w+\.tmp>", line)]
    assert numbers, f"no {system_call} of the temporary file before the rename"
    result = run_get(f"--inject={system_call}:error=ENOSPC:when={numbers[0]}")
    assert result.returncode == 1 and "No space left" in result.stderr
    assert os.listdir(path.parent) == ["file"] and path.read_text() == "old"


def test_backup_follows_links_and_writes_to_streams(cluster: Cluster, work_directory: Path) -> None:
    target, link, output_link = (work_directory / name for name in ("target", "link", "output"))
    target.touch(0o644)
    link.symlink_to(target)
    output_link.symlink_to("/proc/self/fd/1")
    command = [cluster.binary, "metadata", "backup", "--config",
               cluster.directory / "mds0/config.toml"]
    subprocess.run([*command, link], check=True)
    assert link.is_symlink() and get_permissions(target)[2] == 0o600
    result = subprocess.run([*command, output_link], capture_output=True, check=True)
    assert output_link.is_symlink() and result.stderr.startswith(b"Saved")
    target.write_bytes(result.stdout)
    command[2] = "restore"  # It verifies the file before it refuses to replace the metadata.
    assert b"already holds metadata" in subprocess.run([*command, target],
                                                       capture_output=True).stderr


def test_put_into_a_directory_ignores_a_local_link(cluster: Cluster, work_directory: Path) -> None:
    root = cluster.mount().path
    (root / "archived").write_text("old")
    (root / "inputs").mkdir()
    (work_directory / "file").write_text("new")
    (work_directory / "inputs").mkdir()
    (work_directory / "inputs/file").symlink_to(root / "archived")
    cluster.run_command("put", "file", "inputs", cwd=work_directory)
    assert [(root / name).read_text() for name in ("archived", "inputs/file")] == ["old", "new"]


def test_get_refuses_json_beside_the_content(cluster: Cluster) -> None:
    cluster.run_command("put", "-", "/file", input="content")
    result = cluster.run_command("get", "--json", "/file", "/dev/stdout", check=False)
    assert "cannot share the output" in result.stderr and "content" not in result.stdout


@pytest.mark.parametrize("delay_seconds, exit_status", [(0, 1), (2, -signal.SIGTERM)])
def test_second_signal_kills_only_after_a_delay(cluster: Cluster, delay_seconds: int,
                                                exit_status: int) -> None:
    process = start_put(cluster, cluster.mount().path, "file")
    with pause_process(cluster.get_pid("mds0")):
        process.terminate()
        while not re.search(r"ShdPnd:\t0+\n", Path(f"/proc/{process.pid}/status").read_text()):
            time.sleep(0.001)
        time.sleep(delay_seconds)
        process.terminate()
        time.sleep(0.1)
    assert process.wait() == exit_status

"""The trash, through mounts and commands."""

import concurrent.futures
import errno
import json
import os
import shutil
import subprocess
import time

import pytest

from applications.sharing import MIB, back_up_and_restore, expect_errno, fail_over, get_usage
from support.build import BINARY
from support.delay import delay_traffic
from support.loop_disk import has_loop_devices, limit_disk_sizes
from support.metrics import fetch_metrics
from support.processes import wait_until
from support.users import KeyHolder, expect_command_error, needs_root, run_as_user

OWNER_ID, COLLEAGUE_ID, STRANGER_ID = 54321, 54322, 54323


def list_trash(runner, *arguments):
    return runner.run_json_command("trash", "list", *arguments)["entries"]


def describe_tree(root):
    descriptions = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        description = [status.st_mode, status.st_uid, status.st_nlink]
        if path.is_symlink():
            description.append(os.readlink(path))
        else:
            description.append({name: os.getxattr(path, name) for name in os.listxattr(path)})
            description += [path.read_bytes(), status.st_mtime_ns] if path.is_file() else []
        descriptions[path.relative_to(root)] = description
    return descriptions


def test_removed_tree_returns_after_failover_and_restore(cluster):
    mount = cluster.mount()
    project = mount.path / "project"
    (project / "run/empty").mkdir(parents=True)
    (project / "run/data").write_bytes(os.urandom(3 * MIB))
    (project / "run-notes").write_text("ordered between run and run/data")
    (project / os.fsdecode(b"line\nbreak \xff")).touch()
    (project / "latest").symlink_to("run")
    os.link(project / "run/data", project / "link")
    os.mkfifo(project / "fifo")
    os.setxattr(project / "run", "user.model", b"ocean")
    (project / "run").chmod(0o750)
    for index in range(600):  # More than one page.
        (project / f"run/{index}").symlink_to("data")
    cluster.run_command("trash", "set", "/project", "--retention", "7d")
    cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "1G")
    expected = describe_tree(project)

    subprocess.run(["rm", "-r", project], check=True)
    assert not os.listdir(mount.path)
    assert len(list_trash(cluster)) == len(expected)
    assert len(list_trash(cluster, "/project/run")) == 603
    cluster.run_command("fsck")
    fail_over(cluster)
    mount.unmount()
    back_up_and_restore(cluster)

    assert cluster.run_json_command("undelete", "/project/run/data")["restored_count"] == 3
    assert cluster.run_json_command("undelete", "/project")["restored_count"] == len(expected) - 3
    assert describe_tree(cluster.mount().path / "project") == expected
    listing = cluster.run_json_command("trash", "list", "/project")
    assert (listing["entries"], listing["retention_s"]) == ([], 7 * 86400)
    (quota,) = cluster.run_json_command("quota", "show", "--directory", "/project")["quotas"]
    assert (quota["limit_bytes"], quota["trash_bytes"]) == (1024 * MIB, 0)


def test_replaced_versions_are_kept_and_undelete_replaces_nothing(cluster):
    root = cluster.mount().path
    cluster.run_command("trash", "set", "/", "--retention", "1h")
    for version in "123":
        (root / "new").write_text(version)
        (root / "new").rename(root / "restart")
    first, _ = list_trash(cluster, "/restart")
    expect_command_error(cluster, "/restart exists", "undelete", "/restart")
    cluster.run_command("undelete", "/restart", "--id", first["id"], "--to", "/first")
    cluster.run_command("undelete", "/restart", "--to", "/second")
    assert [(root / name).read_text() for name in ("first", "second", "restart")] == list("123")

    # The kernel keeps a removed directory that is open, and never accepts entries in it again.
    (root / "directory").mkdir()
    descriptor = os.open(root / "directory", os.O_RDONLY)
    cluster.run_command("rm", "/directory")
    with expect_errno(errno.ENOENT):
        os.mkdir("child", dir_fd=descriptor)
    cluster.run_command("undelete", "/directory")
    (root / "directory").rmdir()
    cluster.run_command("undelete", "/directory")
    (root / "directory/file").write_text("content")
    os.close(descriptor)

    (root / "directory/file").unlink()
    (root / "directory").rename(root / "renamed")
    for message, *arguments in [
            ("neither exists nor is in the trash", "undelete", "/directory/file"),
            ("no entry", "undelete", "/missing"),
            ("no entry", "undelete", "/directory/file", "--id", 1),
            ("recent enough", "undelete", "/directory/file", "--since", "1ms"),
            ("not a directory", "undelete", "/directory/file", "--to", "/first/file"),
            ("not a directory", "trash", "set", "/first", "--retention", "1h"),
            ("invalid duration", "trash", "set", "/", "--retention", "7"),
            ("--retention", "trash", "set", "/"),
            ("PATH is required", "trash", "purge"),
            ("the path is empty", "trash", "purge", "")]:
        expect_command_error(cluster, message, *arguments)
    cluster.run_command("undelete", "/directory", "--to", "/renamed")
    assert (root / "renamed/file").read_text() == "content"


def test_trash_counts_toward_quotas_until_it_is_purged_or_expires(cluster):
    root = cluster.mount().path
    for name in ("scratch", "brief"):
        (root / "home" / name).mkdir(parents=True)
    cluster.run_command("quota", "set", "--directory", "/home", "--bytes", "4M")
    for path, retention in (("/home", "1h"), ("/home/scratch", "0s"), ("/home/brief", "1s")):
        cluster.run_command("trash", "set", path, "--retention", retention)

    def write_and_remove(path):
        content = os.urandom(4 * MIB)
        (root / path).write_bytes(content)
        (root / path).unlink()
        return content[:64]

    def wait_until_deleted(marker):
        wait_until(lambda: get_usage(cluster, "--directory", "/home") == (0, 2), "the usage is 0")
        wait_until(lambda: not any(cluster.has_bytes_on_disk(node, marker)
                                   for node in cluster.list_nodes("ds")), "the data is deleted")

    marker = write_and_remove("home/scratch/file")
    assert not list_trash(cluster)
    wait_until_deleted(marker)
    wait_until_deleted(write_and_remove("home/brief/file"))
    cluster.run_command("trash", "set", "/home/scratch", "--inherit")
    marker = write_and_remove("home/scratch/file")
    wait_until(lambda: "`leasefs trash purge` would free 4.0 MiB" in cluster.run_command(
        "mkdir", "/home/new", check=False).stderr, "the error names the trash")
    wait_until(lambda: fetch_metrics(cluster, cluster.get_active_metadata_server())[
        "leasefs_metadata_trash_bytes"] == 4 * MIB, "the gauge shows the trash")
    assert cluster.run_json_command("trash", "purge", "/home")["purged_count"] == 1
    wait_until_deleted(marker)


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
def test_full_cluster_keeps_the_trash_until_it_is_purged(start_cluster, request):
    cluster = start_cluster(metadata_servers=1)
    limit_disk_sizes(cluster, 64 * MIB, request.addfinalizer, "tmpfs")
    cluster.run_command("trash", "set", "/", "--retention", "1h")
    local_path = cluster.directory / "upload"
    local_path.write_bytes(os.urandom(16 * MIB))
    for _ in range(20):  # Each replaces the file, and the cluster has room for at most 8.
        result = cluster.run_command("put", local_path, "/file", check=False)
        if result.returncode != 0:
            break
    assert "see `leasefs trash purge`" in result.stderr
    cluster.run_command("undelete", "/file", "--to", "/previous")
    assert (cluster.mount().path / "previous").read_bytes() == local_path.read_bytes()
    cluster.run_command("trash", "purge", "/")
    cluster.run_command("put", local_path, "/file")


@needs_root
def test_only_owners_and_the_deleting_user_reach_an_entry(cluster):
    root = cluster.mount("-o", "allow_other").path
    owner, colleague, stranger = (KeyHolder(cluster, f"user-{user_id}")
                                  for user_id in (OWNER_ID, COLLEAGUE_ID, STRANGER_ID))
    script = f"cd {root} && mkdir -m 777 shared && mkdir private && echo data >shared/file"
    assert run_as_user(OWNER_ID, "sh", "-c", script).returncode == 0
    expect_command_error(colleague, "does not own", "trash", "set", "/shared", "--retention", "0s")
    owner.run_command("trash", "set", "/shared", "--retention", "1h")
    assert run_as_user(COLLEAGUE_ID, "rm", "-f", root / "shared/file").returncode == 0

    (entry,) = list_trash(owner)
    assert (entry["owner"], entry["deleted_by"]) == (OWNER_ID, COLLEAGUE_ID)
    assert list_trash(colleague) == [entry] and not list_trash(stranger)
    expect_command_error(stranger, "no entry", "undelete", "/shared/file", "--id", entry["id"])
    assert stranger.run_json_command("trash", "purge", "/")["purged_count"] == 0
    expect_command_error(colleague, "1 entries remain", "trash", "purge", "/")
    expect_command_error(colleague, "permission denied", "undelete", "/shared/file", "--to",
                         "/private/file")

    # A symbolic link in place of a directory must not redirect a restoration by root.
    (root / "shared/directory").mkdir()
    (root / "shared/directory/file").touch()
    cluster.run_command("rm", "-r", "/shared/directory")
    (root / "shared/directory").symlink_to("../private")
    expect_command_error(cluster, "symbolic link", "undelete", "/shared")
    assert not os.listdir(root / "private")
    assert (root / "shared/file").read_text() == "data\n"
    assert (root / "shared/file").stat().st_uid == OWNER_ID


@needs_root
def test_user_without_a_key_reaches_the_trash_and_quotas_through_a_mount(cluster, work_directory):
    program = shutil.copy(cluster.binary, work_directory)  # The build directory may be private.
    full_root = cluster.mount().path
    for name in ("home", "other"):
        (full_root / name).mkdir()
        os.chown(full_root / name, OWNER_ID, OWNER_ID)
    cluster.run_command("quota", "set", "--directory", full_root / "home", "--bytes", "1G")
    cluster.run_command("trash", "set", full_root / "other", "--retention", "1h")
    (full_root / "other/file").touch()
    (full_root / "other/file").unlink()
    (outside_entry,) = list_trash(cluster)
    root = cluster.mount("-o", "subdirectory=/home").path

    def run_command(*arguments, user_id=OWNER_ID, directory=root):
        return run_as_user(user_id, "env", "-C", directory, program, *arguments, "--json")

    def run_json_command(*arguments, **options):
        result = run_command(*arguments, **options)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    assert run_json_command("trash", "set", ".", "--retention", "2d")["retention_s"] == 2 * 86400
    names = [f"{index:0250}" for index in range(150)]  # More than one page.
    script = f"cd {root}; mkdir run; echo data >run/file; cd run; touch {' '.join(names)}"
    assert run_as_user(OWNER_ID, "sh", "-ec", f"{script}; rm -r ../run").returncode == 0
    assert run_json_command("trash", "list")["entry_count"] == 152
    assert run_json_command("trash", "list", user_id=STRANGER_ID)["entry_count"] == 0
    assert run_json_command("undelete", "run/file", "--to", root / "copy")["restored_count"] == 1
    assert run_json_command("trash", "purge", f"run/{names[0]}")["purged_count"] == 1
    assert run_json_command("undelete", root / "run")["restored_count"] == 150
    assert sorted(os.listdir(root / "run")) == names[1:] and (root / "copy").read_text() == "data\n"
    assert [(quota["kind"], quota["used_bytes"], quota["limit_bytes"]) for quota in
            run_json_command("quota", "show", "--directory", "run")["quotas"]] == [
        ("user", 5, None), ("group", 5, None), ("directory", 0, None), ("directory", 5, 1024 * MIB)]
    assert "without a key" in run_command("quota", "show", "--user", 0).stderr

    (root / "copy").unlink()
    read_only_root = cluster.mount("-o", "ro,subdirectory=/home").path
    assert "Read-only" in run_command("undelete", "copy", directory=read_only_root).stderr
    # A TrashCommand that purges an entry outside the mount, and a value that is none.
    assert outside_entry["id"] < 128
    for value, error_number in [(bytes([0x1a, 2, 0x10, outside_entry["id"]]), errno.EPERM),
                                (b"text", errno.EINVAL)]:
        with expect_errno(error_number):
            os.setxattr(root, "system.leasefs.trash_command", value)
    assert len(list_trash(cluster)) == 2


@needs_root
def test_undelete_of_a_link_revokes_the_cached_link_count(start_cluster):
    cluster = start_cluster(metadata_servers=1, is_partitionable=True)
    directory = cluster.mount().path
    (directory / "deleted").mkdir()
    cluster.run_command("trash", "set", "/deleted", "--retention", "1h")
    (directory / "kept").write_bytes(b"x")
    os.link(directory / "kept", directory / "deleted/link")
    (directory / "deleted/link").unlink()
    with delay_traffic(BINARY.parent / "leasefs_packet_delay", cluster.get_group_id("holder"),
                       50, 30_000), concurrent.futures.ThreadPoolExecutor() as executor:
        path = cluster.mount(name="holder").path / "kept"

        def undelete_link():
            time.sleep(1.5)  # A file gets a lease one second after its last change.
            cluster.run_command("undelete", "/deleted/link")

        undelete = executor.submit(undelete_link)
        while not undelete.done():
            path.stat()
        undelete.result()
        assert path.stat().st_nlink == 2

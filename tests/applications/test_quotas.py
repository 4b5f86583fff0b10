"""Quotas and usage, through mounts and commands."""

import concurrent.futures
import errno
import os
import shutil

from applications.sharing import (KIB, MIB, back_up_and_restore, expect_errno, fail_over,
                                  get_usage)
from support.metrics import fetch_metrics
from support.processes import wait_until
from support.users import KeyHolder, expect_command_error, needs_root, run_as_user

USER_ID = 54321


def append_until_refused(file, block_size):
    """Returns the bytes of the writes that succeeded before one failed with EDQUOT."""
    blocks = []
    with expect_errno(errno.EDQUOT):
        for _ in range(1000):
            block = os.urandom(block_size)
            blocks.append(block[:file.write(block)])
    return b"".join(blocks)


def test_writers_on_several_mounts_fill_a_quota_and_lose_nothing(cluster):
    roots = [cluster.mount().path for _ in range(3)]
    cluster.run_command("mkdir", "-p", "/project/run")
    cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "20M")

    def fill_file(index):
        with open(roots[index] / f"project/run/{index}", "wb", buffering=0) as file:
            return append_until_refused(file, 64 * KIB)

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        contents = list(pool.map(fill_file, range(3)))
    for index, content in enumerate(contents):
        assert (roots[index - 1] / f"project/run/{index}").read_bytes() == content
    assert sum(map(len, contents)) == 20 * MIB
    assert get_usage(cluster, "--directory", "/project") == (20 * MIB, 4)

    with expect_errno(errno.EDQUOT):
        (roots[0] / "project/new").touch()
    expect_command_error(cluster, "quota exceeded for directory /project: 20.0 MiB of 20.0 MiB",
                         "put", __file__, "/project/new")
    largest = roots[0] / f"project/run/{contents.index(max(contents, key=len))}"
    with open(largest, "r+b", buffering=0) as file:
        file.write(os.urandom(MIB))  # An overwrite needs no room.
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(file.fileno(), 0, 30 * MIB)
    (roots[0] / "outside").write_bytes(bytes(MIB))
    largest.unlink()
    (roots[1] / "project/new").write_bytes(bytes(MIB))
    with open(roots[1] / "project/sparse", "wb", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(MIB), 1024 * MIB)
    assert get_usage(cluster, "--directory", "/project")[0] == 22 * MIB - max(map(len, contents))


def test_quota_applies_to_open_files_and_survives_failover_and_restore(cluster):
    root = cluster.mount().path
    subject = ("--user", os.geteuid())
    with open(root / "file", "wb", buffering=0) as file:
        content = os.urandom(MIB)
        file.write(content)
        request_count = count_space_requests(cluster)
        cluster.run_command("quota", "set", *subject, "--bytes", "8M", "--files", "100")
        wait_until(lambda: count_space_requests(cluster) > request_count, "the grant is returned")
        content += append_until_refused(file, 256 * KIB)
        assert len(content) == 8 * MIB
        cluster.run_command("quota", "set", *subject, "--bytes", "12M")
        content += content[:file.write(content[:MIB])]
        fail_over(cluster)
        content += append_until_refused(file, 256 * KIB)
    assert len(content) == 12 * MIB
    expected = cluster.run_json_command("quota", "show")
    assert [(quota["used_bytes"], quota["limit_bytes"]) for quota in expected["quotas"]
            if quota["file_limit"] == 100] == [(12 * MIB, 12 * MIB)]

    back_up_and_restore(cluster)
    assert cluster.run_json_command("quota", "show") == expected
    root = cluster.mount().path
    assert (root / "file").read_bytes() == content
    with expect_errno(errno.EDQUOT):
        (root / "directory").mkdir()
    cluster.run_command("quota", "set", *subject, "--bytes", "0")
    (root / "second").write_bytes(content)


def count_space_requests(cluster):
    metrics = fetch_metrics(cluster, cluster.get_active_metadata_server(), 'method="GetSpace"')
    return metrics["leasefs_metadata_request_duration_seconds_count"]


def test_checkpoint_under_a_quota_with_room_sends_no_further_request(cluster):
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "1G")
    result = cluster.run_json_command("bench", "checkpoint", "--clients", 16, "--size", "32M")
    assert result["verified"]
    assert count_space_requests(cluster) == 0


@needs_root
def test_usage_follows_owners_and_names(cluster):
    root = cluster.mount("-o", "allow_other").path
    for path in ("a/tree", "b", "c"):
        (root / path).mkdir(parents=True)
    (root / "a/tree/file").write_bytes(bytes(3 * MIB))
    os.link(root / "a/tree/file", root / "a/tree/link")
    os.link(root / "a/tree/file", root / "a/link")
    assert get_usage(cluster, "--directory", "/a") == (3 * MIB, 2)
    (root / "a/link").unlink()
    cluster.run_command("quota", "set", "--directory", "/b", "--bytes", "2M")
    cluster.run_command("quota", "set", "--directory", "/c", "--files", "3")
    with expect_errno(errno.EDQUOT):
        (root / "a/tree").rename(root / "b/tree")
    with expect_errno(errno.EXDEV):
        os.link(root / "a/tree/file", root / "c/link")
    (root / "a/tree").rename(root / "c/tree")
    assert [get_usage(cluster, "--directory", path) for path in ("/a", "/c")] == [
        (0, 0), (3 * MIB, 2)]
    (root / "c/symlink").symlink_to("tree")
    with expect_errno(errno.EDQUOT):
        os.mkfifo(root / "c/fifo")

    path = root / "c/tree/file"
    cluster.run_command("quota", "set", "--group", USER_ID, "--bytes", "2M")
    with expect_errno(errno.EDQUOT):
        os.chown(path, USER_ID, USER_ID)
    os.truncate(path, MIB)
    os.chown(path, USER_ID, USER_ID)
    for kind in ("--user", "--group"):
        assert get_usage(cluster, kind, USER_ID) == (MIB, 1)
    assert get_usage(cluster, "--user", "root")[0] == 0
    result = run_as_user(USER_ID, "dd", "if=/dev/urandom", f"of={root}/own", "bs=64K", "count=99")
    assert "Disk quota exceeded" in result.stderr
    assert (root / "own").stat().st_size == MIB

    with open(path, "rb"):
        shutil.rmtree(root / "c/tree")
        assert get_usage(cluster, "--directory", "/c") == (MIB, 2)
    wait_until(lambda: get_usage(cluster, "--directory", "/c") == (0, 1), "the file is deleted")
    assert get_usage(cluster, "--user", USER_ID) == (MIB, 1)


def test_bad_input_and_missing_rights_change_nothing(cluster):
    cluster.run_command("put", __file__, "/file")
    cluster.run_command("quota", "set", "--user", USER_ID, "--bytes", "1.5G")
    expected = cluster.run_json_command("quota", "show")
    for message, *arguments in [
            ("--user", "--bytes", "1G"),
            ("--bytes", "--user", USER_ID),
            ("2 were given", "--user", 1, "--group", 1, "--bytes", "1G"),
            ("invalid size", "--user", USER_ID, "--bytes", "1X"),
            ("--files", "--user", USER_ID, "--files", "-1"),
            ("does not exist", "--user", "no such user", "--bytes", "1G"),
            ("does not exist", "--group", "4294967296", "--bytes", "1G"),
            ("no such file", "--directory", "/missing", "--bytes", "1G"),
            ("not a directory", "--directory", "/file", "--bytes", "1G")]:
        expect_command_error(cluster, message, "quota", "set", *arguments)
    user = KeyHolder(cluster, f"user-{USER_ID}")
    expect_command_error(user, "operator key", "quota", "set", "--user", USER_ID, "--bytes", "0")
    expect_command_error(user, "may not see", "quota", "show", "--user", 0)
    assert [quota["id"] for quota in user.run_json_command("quota", "show")["quotas"]] == [USER_ID]
    assert cluster.run_json_command("quota", "show") == expected
    assert "1.5 GiB" in cluster.run_command("quota", "show").stdout

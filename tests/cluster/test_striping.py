"""`leasefs striping`, and the extended attribute behind it."""

import errno
import json
import os
import subprocess

import pytest

from support.build import BINARY

ATTRIBUTE = "system.leasefs.striping"
SETTING_KEYS = ["stripe_unit", "stripe_count", "mirror_count", "compression"]
OTHER_USER_ID = 54321


def get_settings(cluster, command, path):
    result = cluster.run_json_command(*command.split(), path)
    return [result[key] for key in SETTING_KEYS]


def test_change_applies_to_new_entries_and_survives_a_failover(cluster):
    mount = cluster.mount()
    cluster.run_command("mkdir", "/run", "--stripe-count=2")
    (mount.path / "run/old").mkdir()
    content = os.urandom(300_000)
    (mount.path / "run/before").write_bytes(content)
    assert cluster.run_json_command("striping", "show", "/run")["cluster_defaults"] == [
        "stripe_unit", "mirror_count", "compression"]

    cluster.run_command("striping", "set", "/run", "--stripe-unit", "64 KiB", "--mirrors=3",
                        "--compression=Never")
    cluster.kill_nodes(cluster.get_active_metadata_server())
    (mount.path / "run/new").mkdir()
    (mount.path / "run/new/after").write_bytes(content)
    old_settings, new_settings = [1 << 20, 2, 2, "auto"], [64 << 10, 2, 3, "never"]
    for command in ("layout", "striping show"):
        assert get_settings(cluster, command, "/run/before") == old_settings
        assert get_settings(cluster, command, "/run/new/after") == new_settings
    assert get_settings(cluster, "striping show", "/run/old") == old_settings
    for name in ("before", "new/after"):
        assert (mount.path / "run" / name).read_bytes() == content


def test_recursive_change_and_defaults(cluster):
    mount = cluster.mount()
    (mount.path / "tree/a/b").mkdir(parents=True)
    (mount.path / "outside").mkdir()
    (mount.path / "tree/file").touch()
    (mount.path / "tree/link").symlink_to("../outside")
    for stripe_count, path in [(1, "/tree"), (3, mount.path / "tree")]:
        result = cluster.run_json_command("striping", "set", "-r", path, "--stripe-count",
                                          stripe_count)
        assert result["directory_count"] == 3
        assert get_settings(cluster, "striping show", "/tree/a/b")[1] == stripe_count
    assert get_settings(cluster, "striping show", "/outside")[1] == 0

    cluster.run_command("striping", "set", "/tree", "--stripe-count=default", "--mirrors=1")
    assert os.getxattr(mount.path / "tree", ATTRIBUTE) == (
        b"stripe_unit=default stripe_count=default mirrors=1 compression=default")
    assert os.listxattr(mount.path / "tree") == []
    os.removexattr(mount.path / "tree", ATTRIBUTE)
    assert get_settings(cluster, "striping show", "/tree") == [1 << 20, 0, 2, "auto"]


def test_bad_settings_are_refused_and_change_nothing(cluster):
    mount = cluster.mount()
    cluster.run_command("mkdir", "/run", "--stripe-count=2")
    (mount.path / "file").touch()
    for prefix in ("", mount.path):
        for path, flags, cause in [
            ("/run", [], "requires --stripe-unit"),
            ("/run", ["--stripe-unit=1"], "stripe_unit 1 is outside"),
            ("/run", ["--stripe-unit=4G"], 'stripe_unit is "4g"'),
            ("/run", ["--stripe-count=0"], 'stripe_count is "0"'),
            ("/run", ["--stripe-count=5000"], "stripe_count 5000 exceeds"),
            ("/run", ["--stripe-count=1", "--mirrors=5"], "failure domains"),
            ("/run", ["--compression=lz4"], 'compression is "lz4"'),
            ("/file", ["--mirrors=1"], "directory"),
            ("/missing", ["--mirrors=1"], "missing"),
        ]:
            result = cluster.run_command("striping", "set", f"{prefix}{path}", *flags, check=False)
            assert result.returncode != 0 and cause in result.stderr
    for name, value, error_number in [(ATTRIBUTE, b"stripe_count=1 mirror=1", errno.EINVAL),
                                      (ATTRIBUTE, b"stripe_count=5000", errno.EINVAL),
                                      ("system.leasefs.path", b"/", errno.EPERM)]:
        with pytest.raises(OSError) as error:
            os.setxattr(mount.path / "run", name, value)
        assert error.value.errno == error_number
    assert get_settings(cluster, "striping show", "/run") == [1 << 20, 2, 2, "auto"]


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")
def test_user_without_a_key_changes_only_own_directories(cluster):
    mount = cluster.mount()
    (mount.path / "shared").mkdir()
    (mount.path / "shared").chmod(0o777)
    (mount.path / "own").mkdir()
    os.chown(mount.path / "own", OTHER_USER_ID, -1)

    def run_as_user(*arguments):
        # The user may be unable to search the directories above the program.
        with open(BINARY, "rb") as program:
            return subprocess.run([f"/proc/self/fd/{program.fileno()}", "striping", *arguments],
                                  pass_fds=[program.fileno()], cwd=mount.path, env={},
                                  user=OTHER_USER_ID, capture_output=True, text=True)

    assert run_as_user("set", "own", "--stripe-count=1").returncode == 0
    assert json.loads(run_as_user("show", "own", "--json").stdout)["stripe_count"] == 1
    assert "not permitted" in run_as_user("set", "shared", "--stripe-count=1").stderr
    assert get_settings(cluster, "striping show", "/shared")[1] == 0


def test_size_of_a_copied_file_only_lowers_the_stripe_count_of_its_directory(cluster, tmp_path):
    cluster.run_command("mkdir", "/run", "--stripe-count", 2, "--stripe-unit", "64K")
    for size, stripe_count in [(1000, 1), (1 << 20, 2)]:
        (tmp_path / "source").write_bytes(os.urandom(size))
        cluster.run_command("put", tmp_path / "source", f"/run/{size}")
        assert cluster.run_json_command("layout", f"/run/{size}")["stripe_count"] == stripe_count

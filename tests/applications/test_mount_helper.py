"""`mount -t leasefs`, fstab entries, and the options that `leasefs mount` shares with them."""

import contextlib
import errno
import glob
import os
import pathlib
import subprocess

import pytest

from cluster.test_user_keys import write_user_config
from support.processes import kill_processes, wait_until


class MountNamespace:
    """A private mount namespace in which mount(8) finds mount.leasefs."""

    def __init__(self, cluster, directory):
        self.mount_point = directory / "mount point"
        self.mount_point.mkdir()
        helper_directory = directory / "sbin"
        helper_directory.mkdir()
        (helper_directory / "mount.leasefs").symlink_to(os.path.abspath(cluster.binary))
        self._holder = cluster.start_process(
            ["unshare", "--mount", "--propagation", "private", "sh", "-ec",
             'mount --bind "$0" /sbin; echo ready; exec sleep infinity', helper_directory],
            "namespace", stdout=subprocess.PIPE)
        with self._holder.stdout as output:
            assert output.readline() == b"ready\n"
        self._namespace_id = os.readlink(f"/proc/{self._holder.pid}/ns/mnt")
        assert self._namespace_id != os.readlink("/proc/self/ns/mnt")
        self.launcher = ["nsenter", "--mount", "--target", str(self._holder.pid)]
        # The mount point as this process reaches it.
        self.path = pathlib.Path(f"/proc/{self._holder.pid}/root{self.mount_point}")

    def run_command(self, *command, check=True):
        result = subprocess.run([*self.launcher, *map(str, command)], capture_output=True,
                                text=True, timeout=120)
        assert not check or result.returncode == 0, result.stderr
        return result

    def list_mount_options(self):
        """Returns the set of options of each mount at the mount point."""
        output = self.run_command("findmnt", "--noheadings", "--list", "--output", "OPTIONS",
                                  "--mountpoint", self.mount_point, check=False).stdout
        return [set(line.split(",")) for line in output.split()]

    def list_daemon_pids(self):
        pids = []
        for link in map(pathlib.Path, glob.glob("/proc/[0-9]*/ns")):
            with contextlib.suppress(OSError):
                if os.readlink(link / "mnt") == self._namespace_id:
                    pids.append(int(link.parent.name))
        return [pid for pid in pids if pid != self._holder.pid]


@pytest.fixture
def namespace(cluster, work_directory):
    if os.geteuid() != 0:
        pytest.skip("mount(8) needs root")
    namespace = MountNamespace(cluster, work_directory)
    yield namespace
    kill_processes(namespace.list_daemon_pids())


def test_fstab_entry_mounts_a_subdirectory_read_only(cluster, namespace, work_directory):
    root = cluster.mount().path
    (root / "projects/climate").mkdir(parents=True)
    (root / "projects/climate/input").write_text("content")
    fstab_path = work_directory / "fstab"
    target = str(namespace.mount_point).replace(" ", r"\040")
    fstab_path.write_text(
        f"{cluster.config_path} {target} leasefs defaults,_netdev,nofail,noexec,"
        "x-systemd.mount-timeout=0,ro,subdirectory=/projects/climate 0 0\n")
    for _ in range(2):
        namespace.run_command("mount", "--all", "--fstab", fstab_path)
    [options] = namespace.list_mount_options()
    assert {"ro", "noexec", "nosuid", "nodev"} <= options
    assert os.listdir(namespace.path) == ["input"]
    (root / "projects/climate/input").write_text("new content")
    assert (namespace.path / "input").read_text() == "new content"
    with pytest.raises(OSError) as error:
        (namespace.path / "input").write_text("refused")
    assert error.value.errno == errno.EROFS
    namespace.run_command("umount", namespace.mount_point)
    wait_until(lambda: not namespace.list_daemon_pids(), "the daemon exits")


@pytest.mark.parametrize("has_user_key", [False, True])
def test_subdirectory_is_the_root_of_every_operation(cluster, has_user_key):
    root = cluster.mount().path
    (root / "project").mkdir()
    (root / "data").write_text("outside")
    config_path = write_user_config(cluster, os.getuid()) if has_user_key else None
    path = cluster.mount("-o", "subdirectory=project", config_path=config_path).path
    assert path.stat().st_ino == (root / "project").stat().st_ino
    (path / "run").mkdir()
    (path / "run/output").write_text("in")
    (path / "run/output").rename(path / "data")
    with open(path / "data", "a") as file:
        file.write("side")
    os.link(path / "data", path / "link")
    (path / "run").rmdir()
    path.chmod(0o750)
    (root / "project").rename(root / "renamed")
    assert sorted(os.listdir(path)) == sorted(os.listdir(root / "renamed")) == ["data", "link"]
    assert (path / "data").read_text() == (root / "renamed/link").read_text() == "inside"
    assert (root / "data").read_text() == "outside"
    assert (root / "renamed").stat().st_mode & 0o777 == 0o750


def test_bad_option_is_refused_with_its_cause(cluster, namespace):
    (cluster.mount().path / "file").touch()
    for option, cause in [("subdir=/a", 'unknown mount option "subdir=/a"'),
                          ("subdirectory=", '"subdirectory" needs a value'),
                          ("subdirectory=/missing", "subdirectory /missing: no such"),
                          ("subdirectory=/file", "subdirectory /file: not a directory"),
                          ("wait=soon", 'mount option "wait"')]:
        result = namespace.run_command("mount", "-t", "leasefs", cluster.config_path,
                                       namespace.mount_point, "-o", option, check=False)
        assert result.returncode != 0 and cause in result.stderr.lower(), result.stderr
        assert not namespace.list_mount_options()


def test_mount_waits_for_the_servers_and_then_replaces_a_dead_mount(cluster, namespace):
    command = ["mount", "-t", "leasefs", cluster.write_client_config(operation_timeout="1s"),
               namespace.mount_point]
    namespace.run_command("mount", "-t", "leasefs", cluster.config_path, namespace.mount_point)
    (namespace.path / "file").write_text("content")
    kill_processes(namespace.list_daemon_pids())
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    assert namespace.run_command(*command, "-o", "wait=1s", check=False).returncode != 0

    process = cluster.start_process([*namespace.launcher, *command], "helper")
    wait_until(lambda: "waiting for the cluster" in
               cluster.get_client_log_path("helper").read_text(), "a connection attempt fails")
    with pytest.raises(OSError) as error:
        (namespace.path / "local").touch()
    assert error.value.errno == errno.ENOTCONN
    cluster.start_all_nodes()
    assert process.wait(120) == 0
    assert len(namespace.list_mount_options()) == 1
    assert os.listdir(namespace.path) == ["file"]

"""Commands that are given paths on a mount."""

import os


def get_error(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, check=False, **options)
    assert result.returncode != 0
    return result.stderr


def test_each_command_takes_a_mount_path_without_a_configuration(cluster, work_directory):
    root = cluster.mount(name="with space").path
    del cluster.environment["LEASEFS_CONFIG"]
    (work_directory / "source").write_bytes(b"content")
    cluster.run_command("mkdir", "-p", root / "a/b")
    cluster.run_command("put", work_directory / "source", f"{root}/a/")
    cluster.run_command("mv", "source", "b/file", cwd=root / "a")
    path = root / "a/b/file"
    assert path.read_bytes() == b"content"
    assert cluster.run_command("get", path, "-").stdout == "content"
    for command in ("stat", "layout", "accept-loss"):
        assert cluster.run_json_command(command, "../b/./file", cwd=path.parent)["path"] == (
            "/a/b/file")
    assert cluster.run_json_command("ls", ".", cwd=path.parent)["entries"][0]["name"] == "file"
    assert cluster.run_json_command("du", root)["size_bytes"] == 7
    assert cluster.run_json_command("fsck", root / "a")["file_count"] == 1
    assert cluster.run_json_command("recall", path)["revoked_count"] == 0
    result = cluster.run_json_command("bench", "checkpoint", "--clients=1", "--size=1M",
                                      "--directory", root / "a/bench")
    assert result["verified"] and result["directory"] == "/a/bench"
    cluster.run_command("rm", "-r", root / "a")
    assert os.listdir(root) == []
    assert "LEASEFS_CONFIG" in get_error(cluster, "ls", "/")


def test_subdirectory_mounts_and_symbolic_links(cluster, work_directory):
    cluster.run_command("mkdir", "-p", "/projects/old")
    root = cluster.mount("-o", "subdirectory=/projects/old").path
    cluster.run_command("mv", "/projects/old", "/projects/new")
    (root / "directory").mkdir()
    (root / "directory/file").touch()
    (root / "absolute").symlink_to(root / "directory/file")
    (root / "outside").symlink_to(work_directory)
    (work_directory / "local").symlink_to(root / "directory")
    for path in (root / "absolute", work_directory / "local/file"):
        assert cluster.run_json_command("layout", path)["path"] == "/projects/new/directory/file"
    assert "leaves the mount" in get_error(cluster, "ls", root / "outside")
    assert "leaves the mount" in get_error(cluster, "ls", root / "..")

    for path in (root, f"{root}/", ".", root / "directory/.."):
        assert "cannot be removed" in get_error(cluster, "rm", "-r", path, cwd=root / "directory")
    get_error(cluster, "rm", "-r", work_directory / "local")
    get_error(cluster, "rm", "-r", root / "missing/../directory")
    cluster.run_command("rm", root / "absolute", root / "outside")
    assert os.listdir(root) == ["directory"] and (root / "directory/file").exists()


def test_path_with_two_meanings_is_refused(cluster):
    root = cluster.mount().path
    twin_directory = root / root.relative_to("/")
    twin_directory.mkdir(parents=True)
    (twin_directory / "file").touch()
    (root / "file").touch()
    assert "is both on a mount and" in get_error(cluster, "rm", root / "file")
    cluster.run_command("rm", f"leasefs:{root}/file")
    assert (root / "file").exists() and not (twin_directory / "file").exists()


def test_foreign_or_dead_mount_is_refused(start_cluster):
    cluster, other_cluster = (start_cluster(data_servers=2) for _ in range(2))
    mount, other_mount = cluster.mount(), other_cluster.mount()
    for root in (mount.path, other_mount.path):
        (root / "file").touch()
    assert "is a mount of cluster" in get_error(cluster, "rm", other_mount.path / "file")
    assert (other_mount.path / "file").exists()

    mount.process.kill()
    mount.process.wait()
    error = get_error(cluster, "rm", "-f", mount.path / "file")
    assert "not connected" in error or "connection abort" in error
    cluster.run_command("stat", "/file")

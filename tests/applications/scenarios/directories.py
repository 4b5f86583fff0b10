"""Directories and other nodes that another machine moves, replaces or removes while in use."""

import contextlib
import errno
import os
import stat
from concurrent.futures import ThreadPoolExecutor

from applications.system_calls import expect_error, open_descriptor


def create_directories(parent, *names):
    for name in names:
        (parent / name).mkdir(parents=True)


def check_rename_of_a_directory_that_another_machine_has_moved(first, second):
    create_directories(first, "x/run/step", "y", "z")
    inode_number = (first / "x/run").stat().st_ino
    with open_descriptor(first / "x/run", os.O_RDONLY) as directory:
        # More rounds than a node id has alias numbers.
        for _ in range(260):
            (second / "x/run").rename(second / "y/run")
            (first / "y/run").rename(first / "z/run")
            (second / "z/run").rename(second / "y/run")
            (first / "y/run").rename(first / "x/run")
        os.mkdir("through_descriptor", dir_fd=directory)
    assert sorted(os.listdir(first / "x/run")) == ["step", "through_descriptor"]
    assert (first / "x/run/step/..").stat().st_ino == inode_number


def check_rename_of_one_moved_directory_over_another(first, second):
    create_directories(first, "x/source/content", "x/target", "y", "z")
    (second / "x/source").rename(second / "y/source")
    (second / "x/target").rename(second / "z/target")
    (first / "y/source").rename(first / "z/target")
    assert os.listdir(second / "z/target") == ["content"]


def check_lookup_of_moved_directories_during_other_renames(first, second):
    create_directories(first, "x/busy", "y", *(f"x/{index}" for index in range(30)))

    def rename_repeatedly():
        for _ in range(50):
            (first / "x/busy").rename(first / "y/busy")
            (first / "y/busy").rename(first / "x/busy")

    with ThreadPoolExecutor(1) as executor:
        renames = executor.submit(rename_repeatedly)
        for index in range(30):
            (second / f"x/{index}").rename(second / f"{index}")
            assert stat.S_ISDIR((first / f"{index}").stat().st_mode)
        renames.result()


def check_working_directory_follows_a_move(first, second):
    create_directories(first, "x/run", "y", "z")
    with contextlib.chdir(first / "x/run"):
        for directory, source, target in [(second, "x", "y"), (first, "y", "z")]:
            (directory / source / "run").rename(directory / target / "run")
            for _ in range(3):
                (first / target / "run").mkdir(exist_ok=True)
            assert os.getcwd() == str(first / target / "run")
            assert os.stat("..").st_ino == (first / target).stat().st_ino


def check_fstat_of_a_replaced_directory(first, second):
    for directory in [first, second]:
        create_directories(first, "source", "target")
        with open_descriptor(first / "target", os.O_RDONLY) as descriptor:
            os.fchmod(descriptor, 0o750)
            (directory / "source").rename(directory / "target")
            status = os.fstat(descriptor)
            assert (status.st_nlink, status.st_mode) == (0, stat.S_IFDIR | 0o750)
            assert os.listdir(descriptor) == []
            with expect_error(errno.ENOENT):
                os.mkdir("child", dir_fd=descriptor)
        (first / "target").rmdir()


def check_fstat_of_a_removed_fifo(first):
    os.mkfifo(first / "fifo")
    with open_descriptor(first / "fifo", os.O_RDWR) as descriptor:
        (first / "fifo").unlink()
        status = os.fstat(descriptor)
        assert stat.S_ISFIFO(status.st_mode) and status.st_nlink == 0


def check_target_of_a_replaced_symbolic_link(first, second):
    (first / "link").symlink_to("old")
    with open_descriptor(first / "link", os.O_PATH | os.O_NOFOLLOW) as descriptor:
        (second / "new_link").symlink_to("new")
        (second / "new_link").rename(second / "link")
        assert os.readlink("", dir_fd=descriptor) == "old"
    assert os.readlink(first / "link") == "new"


def check_attributes_of_a_directory_are_fresh(first, second):
    with open_descriptor(first, os.O_RDONLY) as descriptor, contextlib.chdir(first):
        for index, mode in enumerate([0o700, 0o750, 0o755]):
            for subject, remote_path in [(descriptor, second), (".", second),
                                         (first.parent, second.parent)]:
                os.stat(subject)
                os.utime(remote_path, (index, index))
                remote_path.chmod(mode)
                status = os.stat(subject)
                assert (status.st_mtime, stat.S_IMODE(status.st_mode)) == (index, mode)

"""Names and attributes. `first` and `second` are one directory on two mounts."""

import errno
import os
import stat

from applications.system_calls import expect_error, open_descriptor


def check_names_and_sizes_are_fresh(first, second):
    for size in [10, 5000, 3, 0]:
        assert not (second / "file").exists()
        (first / "file").write_bytes(b"x" * size)
        assert (second / "file").stat().st_size == size
        assert (second / "file").stat().st_ino == (first / "file").stat().st_ino
        assert os.listdir(second) == ["file"]
        (first / "file").unlink()


def check_fstat_is_fresh(first, second):
    with open_descriptor(first / "file") as writer:
        with open_descriptor(second / "file", os.O_RDONLY) as reader:
            for size in range(1, 20):
                os.write(writer, b"x")
                os.fsync(writer)
                assert os.fstat(reader).st_size == size
                assert os.read(reader, 10) == b"x"


def check_rename_over_open_file(first, second):
    (first / "file").write_bytes(b"old")
    with open_descriptor(second / "file", os.O_RDONLY) as reader:
        (first / "new").write_bytes(b"newer")
        (first / "new").rename(first / "file")
        assert (second / "file").read_bytes() == b"newer"
        assert os.read(reader, 10) == b"old"


def check_renamed_directory(first, second):
    (first / "old").mkdir()
    (second / "old/file").write_bytes(b"data")
    (first / "old").rename(first / "new")
    assert not (second / "old/file").exists()
    assert (second / "new/file").read_bytes() == b"data"
    with expect_error(errno.ENOTEMPTY):
        (second / "new").rmdir()


def check_unlink_while_open(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"before")
        (second / "file").unlink()
        os.write(descriptor, b" after")
        os.fsync(descriptor)
        assert os.pread(descriptor, 20, 0) == b"before after"
        assert os.fstat(descriptor).st_nlink == 0
        assert os.listdir(first) == []


def check_exclusive_create(first, second):
    (first / "file").touch()
    with expect_error(errno.EEXIST):
        os.open(second / "file", os.O_CREAT | os.O_EXCL)
    with expect_error(errno.ENAMETOOLONG):
        (second / ("x" * 256)).touch()


def check_links(first, second):
    (first / "file").write_bytes(b"data")
    os.link(first / "file", first / "hard")
    os.symlink("hard", first / "symbolic")
    assert (second / "file").stat().st_nlink == 2
    (second / "file").unlink()
    assert os.readlink(second / "symbolic") == "hard"
    assert (second / "symbolic").read_bytes() == b"data"


def check_large_directory(first, second):
    names = {f"{index:0200}".encode() for index in range(1200)} | {b"\xff \n", b"-", b"!"}
    for name in names:
        os.mknod(os.path.join(bytes(first), name))
    assert sorted(os.listdir(bytes(second))) == sorted(names)
    for entry in os.scandir(second):
        os.unlink(entry)
    assert os.listdir(first) == []


def check_times(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"uncommitted")
        os.utime(descriptor, ns=(-1_500_000_001, 1_000_000_123))
    status = (second / "file").stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == (-1_500_000_001, 1_000_000_123)
    with open_descriptor(second / "file") as descriptor:
        os.write(descriptor, b"x")
    assert (first / "file").stat().st_mtime_ns > status.st_mtime_ns


def check_extended_attributes(first, second):
    (first / "file").touch()
    os.setxattr(first / "file", "user.run", b"\0" * 3000)
    assert os.getxattr(second / "file", "user.run") == b"\0" * 3000
    assert os.listxattr(second / "file") == ["user.run"]
    with expect_error(errno.EEXIST):
        os.setxattr(second / "file", "user.run", b"", os.XATTR_CREATE)
    os.removexattr(second / "file", "user.run")
    with expect_error(errno.ENODATA):
        os.getxattr(first / "file", "user.run")


def check_modes_and_special_files(first, second):
    os.mkfifo(first / "fifo", 0o600)
    assert (second / "fifo").stat().st_mode == stat.S_IFIFO | 0o600
    (first / "fifo").chmod(0o640)
    assert (second / "fifo").stat().st_mode == stat.S_IFIFO | 0o640


def check_statistics(first):
    statistics = os.statvfs(first)
    assert 0 < statistics.f_bavail <= statistics.f_blocks
    assert statistics.f_namemax == 255

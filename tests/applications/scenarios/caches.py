"""What a mount answers from its caches must not hide a change by another machine."""

import contextlib
import errno
import os
import random
import time

from applications.system_calls import expect_error, open_descriptor


def check_only_writer_reads_back_its_writes(first, second):
    """Random calls on one descriptor behave as on a local file, beyond the size of its copies."""
    generator = random.Random(3)
    expected = bytearray()
    with open_descriptor(first / "file") as descriptor:
        for step in range(2000):
            offset = generator.randrange(1 << 20)
            size = generator.randrange(1, 2 << generator.randrange(19))
            if step % 2 == 0:
                expected = expected.ljust(offset, b"\0")
                expected[offset:offset + size] = data = generator.randbytes(size)
                os.pwrite(descriptor, data, offset)
            elif step % 101 == 0:
                os.ftruncate(descriptor, offset)
                expected = expected.ljust(offset, b"\0")[:offset]
            elif step % 103 == 0:
                os.fsync(descriptor)
            else:
                assert os.pread(descriptor, size, offset) == expected[offset:offset + size]
    assert (second / "file").read_bytes() == expected


def check_only_writer_sees_other_machines(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"abcdef")
        assert os.pread(descriptor, 10, 0) == b"abcdef"
        os.truncate(second / "file", 3)
        assert os.pread(descriptor, 10, 0) == b"abc"
        os.pwrite(descriptor, b"X", 0)
        assert os.pread(descriptor, 10, 0) == b"Xbc"
        with open_descriptor(second / "file") as other:
            os.pwrite(other, b"YYYYY", 0)
            assert os.pread(descriptor, 10, 0) == b"YYYYY"


def check_repeated_reads_follow_each_commit(first, second):
    path = first / "file"
    path.write_bytes(b"0" * 5000)
    with open_descriptor(second / "file", os.O_RDONLY) as reader:
        for digit in b"123456789":
            expected = bytes([digit]) * 5000
            with open_descriptor(path) as writer:
                os.write(writer, expected)
            for _ in range(2):
                assert os.pread(reader, 9000, 0) == expected
                assert (second / "file").read_bytes() == expected
        os.truncate(path, 10)
        os.truncate(path, 5000)
        assert os.pread(reader, 9000, 0) == b"9" * 10 + bytes(4990)


def check_repeated_path_calls_follow_each_change(first, second):
    """The same system call, directly after each change of one of its components."""
    (first / "a/b").mkdir(parents=True)
    with contextlib.chdir(second):
        for path in ["a/b/file", str(second / "a/b/file"), "./a/../a//b/file"]:
            for size in range(1, 10):
                with expect_error(errno.ENOENT):
                    os.stat(path)
                (first / "a/b/file").write_bytes(bytes(size))
                assert os.stat(path).st_size == size
                (first / "a/b/file").chmod(0o600 + size)
                assert os.stat(path).st_mode & 0o777 == 0o600 + size
                (first / "a/b").rename(first / f"a/{size}")
                with expect_error(errno.ENOENT):
                    os.stat(path)
                (first / "a/b").symlink_to(str(size))
                assert os.stat(path).st_size == size
                (first / "a/b/file").unlink()
                (first / "a/b").unlink()
                (first / f"a/{size}").rename(first / "a/b")


def check_directory_attributes_after_a_failed_path_call(first, second):
    (first / "a/b").mkdir(parents=True)
    with open_descriptor(second / "a/b", os.O_RDONLY) as directory:
        for index in range(20):
            with expect_error(errno.ENOENT):
                os.unlink(second / "a/b/missing")
            (first / f"a/b/{index}").mkdir()
            assert os.fstat(directory).st_nlink == index + 3


def check_leased_files_follow_each_change(first, second):
    """Each change comes directly after calls that have cached its file, in its own directory."""
    def describe_file(path):
        try:
            with open(path, "rb") as file:
                return [(status.st_ino, status.st_mode, status.st_nlink, status.st_size,
                         status.st_mtime_ns, status.st_ctime_ns)
                        for status in [os.stat(path), os.fstat(file.fileno())]], file.read()
        except FileNotFoundError:
            return None

    changes = [lambda path: path.write_bytes(b"new"), lambda path: os.truncate(path, 1),
               lambda path: path.chmod(0o600), lambda path: os.utime(path, (1, 2)),
               lambda path: os.link(path, path.with_name("link")), lambda path: path.unlink(),
               lambda path: path.with_name("other").rename(path),
               lambda path: path.parent.rename(f"{path.parent}-moved")]
    cases = [(f"{index}-{writer == first}/file", writer, change)
             for index, change in enumerate(changes) for writer in [first, second]]
    for name, _, _ in cases:
        (first / name).parent.mkdir()
        (first / name).write_bytes(b"old")
        (first / name).with_name("other").write_bytes(b"other")
    time.sleep(1.1)  # Files get no lease in the second after a change.
    for name, writer, change in cases:
        os.listdir((second / name).parent)
        previous = [describe_file(second / name) for _ in range(2)]
        change(writer / name)
        current = describe_file(second / name)
        assert current not in previous and current == describe_file(first / name), name


def check_directory_times_beside_a_leased_file(first, second):
    """The path of the directory is also that of a file within it."""
    (first / "a").mkdir()
    (first / "a/link").touch()
    (first / "link").symlink_to("a")
    time.sleep(1.1)
    with contextlib.chdir(second):
        for index in range(20):
            os.stat("a/link")
            (first / f"a/{index}").mkdir()
            assert os.stat("link").st_nlink == os.stat("a").st_nlink == index + 3

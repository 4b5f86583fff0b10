"""File contents. `first`, `second` and `third` are one directory on three mounts."""

import concurrent.futures
import errno
import os
import random
import shutil
import subprocess

from applications.system_calls import (expect_error, open_descriptor, start_script,
                                       submit_aio_writes, wait_for_scripts)


def check_interleaved_bytes(first, second, third):
    data = os.urandom(6 * 47 * 300)
    (first / "source").write_bytes(data)
    wait_for_scripts(*[start_script("""
        data = open(sys.argv[1] + "/source", "rb").read()
        descriptor = os.open(sys.argv[1] + "/file", os.O_WRONLY | os.O_CREAT)
        for offset in range(47 * int(sys.argv[2]), len(data), 6 * 47):
            os.pwrite(descriptor, data[offset:offset + 47], offset)
        os.close(descriptor)
        """, directory, rank) for rank, directory in enumerate([first, second, third] * 2)])
    assert (third / "file").read_bytes() == data


def check_writable_handles_see_each_other(first, second):
    """Alternating operations on two mounts, with no lock or fsync, behave as on a local file."""
    generator = random.Random(5)
    expected = bytearray()
    with open_descriptor(first / "file") as left, open_descriptor(second / "file") as right:
        for _ in range(300):
            descriptor = generator.choice([left, right])
            offset, size = generator.randrange(3 << 20), generator.randrange(1, 300_000)
            action = generator.random()
            if action < 0.6:
                data = generator.randbytes(size)
                assert os.pwrite(descriptor, data, offset) == size
                expected = expected.ljust(offset, b"\0")
                expected[offset:offset + size] = data
            else:
                assert os.pread(descriptor, size, offset) == expected[offset:offset + size]
    assert (first / "file").read_bytes() == expected


def check_later_write_wins_over_later_commit(first, second):
    with open_descriptor(first / "file", os.O_WRONLY | os.O_CREAT) as filler:
        os.write(filler, b"fill values")
        with open_descriptor(second / "file", os.O_WRONLY) as writer:
            os.write(writer, b"real")
    assert (second / "file").read_bytes() == b"real values"


def check_uncommitted_writes_are_visible_on_their_mount(first):
    with open_descriptor(first / "file", os.O_WRONLY | os.O_CREAT) as writer:
        with open_descriptor(first / "file", os.O_RDONLY) as reader:
            for size in range(3, 30, 3):
                os.write(writer, b"abc")
                assert os.fstat(writer).st_size == (first / "file").stat().st_size == size
                assert os.lseek(writer, 0, os.SEEK_END) == size
                assert os.read(reader, 100) == b"abc"
        os.write(writer, b"end")
        assert subprocess.check_output(["tail", "-c", "5", first / "file"]) == b"bcend"


def check_truncate_and_holes(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"0123456789")
        os.ftruncate(descriptor, 4)
        os.pwrite(descriptor, b"end", 5 << 20)
    assert (second / "file").read_bytes() == b"0123".ljust(5 << 20, b"\0") + b"end"
    os.truncate(second / "file", 2)
    os.truncate(second / "file", 6)
    assert (first / "file").read_bytes() == b"01\0\0\0\0"


def check_truncation_discards_writes_of_other_handles(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"a long first version")
        (first / "file").write_bytes(b"second")
        os.pwrite(descriptor, b" version", 6)
        with open_descriptor(first / "file") as other_descriptor:
            os.ftruncate(other_descriptor, 8)
    assert (second / "file").read_bytes() == b"second v"


def check_very_large_offset(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.pwrite(descriptor, b"data", 1 << 50)
        with expect_error(errno.EFBIG):
            os.pwrite(descriptor, b"data", 1 << 62)
    with open_descriptor(second / "file", os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 100, (1 << 50) - 2) == b"\0\0data"


def check_fallocate(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"data")
        os.posix_fallocate(descriptor, 0, 100)
        os.posix_fallocate(descriptor, 0, 2)
    assert (second / "file").read_bytes() == b"data".ljust(100, b"\0")


def check_append_from_several_mounts(first, second, third):
    wait_for_scripts(*[start_script("""
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        for index in range(30):
            os.write(descriptor, f"{sys.argv[2]} {index}\\n".encode())
        os.close(descriptor)
        """, directory / "log", rank) for rank, directory in enumerate([first, second, third] * 2)])
    records = [tuple(map(int, line.split())) for line in (first / "log").read_text().splitlines()]
    assert sorted(records, key=lambda record: record[0]) == [
        (rank, index) for rank in range(6) for index in range(30)]


def check_appends_that_the_kernel_splits(first, second, third):
    record_count = 12
    # The last size is that of a writev() with more buffers than one request holds.
    for buffer_size, buffer_count in [(3_000_001, 1), (2 << 20, 1), (3, 1000)]:
        wait_for_scripts(*[start_script(f"""
            descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            for index in range({record_count}):
                buffer = bytes([{rank * record_count} + index]) * {buffer_size}
                os.writev(descriptor, [buffer] * {buffer_count})
            os.close(descriptor)
            """, directory / "log") for rank, directory in enumerate([first, second, third] * 2)])
        content, record_size = (first / "log").read_bytes(), buffer_size * buffer_count
        assert sorted(content[::record_size]) == list(range(6 * record_count))
        for offset in range(0, len(content), record_size):
            assert content.count(content[offset], offset, offset + record_size) == record_size
        (first / "log").unlink()


def check_synchronous_write_commits(first, second):
    with open_descriptor(first / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC) as descriptor:
        os.write(descriptor, b"data")
        assert (second / "file").read_bytes() == b"data"


def check_kernel_paths_see_an_extending_write(first, second):
    """sendfile and page faults stop at the kernel's cached size without asking the mount."""
    with open_descriptor(first / "file") as descriptor, open_descriptor(first / "copy") as copy:
        os.write(descriptor, b"a" * 5000)
        os.fstat(descriptor)
        os.write(descriptor, b"b" * 5000)
        assert os.sendfile(copy, descriptor, 0, 20_000) == 10_000
    assert (second / "copy").read_bytes() == b"a" * 5000 + b"b" * 5000


def check_size_while_local_writers_extend(first):
    record_count, record_size = 400, 1000
    with open_descriptor(first / "file") as descriptor:
        writers = [start_script(f"""
            descriptor = os.open(sys.argv[1], os.O_WRONLY)
            for index in range({rank}, {record_count}, 4):
                os.pwrite(descriptor, b"x" * {record_size}, index * {record_size})
                end = (index + 1) * {record_size}
                if index % 3 == 0:
                    size = os.lseek(descriptor, 0, os.SEEK_END)
                    assert end <= size <= {record_count * record_size}, size
            """, first / "file") for rank in range(4)]
        while any(writer.poll() is None for writer in writers):
            assert os.fstat(descriptor).st_size <= record_count * record_size
        wait_for_scripts(*writers)
        with open_descriptor(first / "file", os.O_WRONLY | os.O_APPEND) as appender:
            os.pwrite(descriptor, b"x", record_count * record_size)
            os.write(appender, b"x")
            assert os.lseek(appender, 0, os.SEEK_CUR) == record_count * record_size + 2
    assert (first / "file").read_bytes() == b"x" * (record_count * record_size + 2)


def check_seek_to_the_end_while_stat_replies_are_in_flight(first):
    with open_descriptor(first / "file") as descriptor:
        writers = [start_script(f"""
            descriptor = os.open(sys.argv[1], os.O_WRONLY)
            for offset in range({rank}, 3000, 2):
                os.pwrite(descriptor, b"x", offset)
                if offset % 4 < 2:
                    size = os.lseek(descriptor, 0, os.SEEK_END)
                    assert offset < size <= 3000, (offset, size)
            """, first / "file") for rank in range(2)]

        def query_size_repeatedly(file):
            while any(writer.poll() is None for writer in writers):
                assert os.stat(file).st_size <= 3000

        with concurrent.futures.ThreadPoolExecutor() as pool:
            for observer in [pool.submit(query_size_repeatedly, file)
                             for file in [descriptor] * 4 + [first / "file"] * 2]:
                observer.result()
        wait_for_scripts(*writers)


def check_append_flag_of_a_call_beside_other_writers(first):
    with open_descriptor(first / "file") as left, open_descriptor(first / "file") as right:
        os.write(left, b"head ")
        for word in [b"one ", b"two"]:
            os.pwritev(right, [word], 0, os.RWF_APPEND)
    assert (first / "file").stat().st_size == 12
    assert (first / "file").read_bytes() == b"head one two"


def check_append_flag_of_native_aio(first, second):
    with open_descriptor(first / "file") as left, open_descriptor(second / "file") as right:
        for descriptor, word in zip([left, right] * 2, [b"one ", b"two ", b"six ", b"ten"]):
            assert submit_aio_writes(descriptor, [(word, 0, os.RWF_APPEND)]) == [len(word)]
    with open_descriptor(first / "file") as left, open_descriptor(second / "file") as right:
        os.pwrite(right, b"!", 15)
        assert submit_aio_writes(left, [(b"?", 0, os.RWF_APPEND), (b"N", 1, 0)]) == [
            -errno.EOPNOTSUPP, 1]
    assert (first / "file").read_bytes() == b"oNe two six ten!"


def check_copy_file_range(first, second):
    data = os.urandom(9_000_001)
    (first / "source").write_bytes(data)
    with open_descriptor(first / "source") as source:
        with open_descriptor(first / "copy", os.O_WRONLY | os.O_CREAT | os.O_SYNC) as target:
            assert os.copy_file_range(source, target, 1 << 40, 1, 3) == len(data) - 1
            assert os.copy_file_range(source, target, 10, len(data), 0) == 0
            with open_descriptor(second / "source") as other_writer:
                os.pwrite(other_writer, b"new", 100)
                assert os.copy_file_range(source, target, 3, 100, 0) == 3
            assert (second / "copy").read_bytes() == b"new" + data[1:]


def check_sendfile_and_execution(first, second):
    shutil.copy("/bin/echo", first / "program")
    shutil.copy(first / "program", first / "copy")
    assert subprocess.check_output([second / "copy", "text"]) == b"text\n"

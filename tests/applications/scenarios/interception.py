"""Write calls whose results must not depend on libleasefs_intercept.so.

The scenarios run with and without it. Each shows by `expect_staging` that the library, if it is
loaded, has performed the calls in question.
"""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import platform
import random
import resource
import signal
import stat
import subprocess
import sys
import threading
import time

from applications.system_calls import (expect_error, fork_function, open_descriptor,
                                       wait_for_children)
from support.interception import (LIBRARY, count_write_calls, is_intercepted, is_write_staged,
                                  remove_interception)
from support.kernel import HAS_SHARED_MAPPINGS
from support.processes import wait_until

ROW_SIZE = 3992
ROW_COUNT = 300  # They wrap around the largest ring.
PR_SET_DUMPABLE = 4
SYS_COPY_FILE_RANGE = {"x86_64": 326, "aarch64": 285}[platform.machine()]
libc = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def expect_staging(call_count):
    first_count = count_write_calls()
    yield
    system_call_count = count_write_calls() - first_count
    if is_intercepted():
        assert system_call_count < call_count / 2, f"{system_call_count} of {call_count} calls"


def write_rows(descriptor, offset=0):
    """Returns the bytes. The last call has been staged, so `descriptor` has a region."""
    data = os.urandom(ROW_SIZE * ROW_COUNT)
    with expect_staging(ROW_COUNT):
        for start in range(0, len(data), ROW_SIZE):
            assert os.pwrite(descriptor, data[start:start + ROW_SIZE], offset + start) == ROW_SIZE
    assert not is_intercepted() or any(
        is_write_staged(descriptor, data[-1:], offset + len(data) - 1) for _ in range(10000))
    return data


def call_libc(name, *arguments):
    result = getattr(libc, name)(*map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), name)
    return result


def run_child(function, *arguments):
    wait_for_children(fork_function(function, *arguments))


def check_writes_are_visible_at_once(first, second):
    with open_descriptor(first / "file") as descriptor, \
            open_descriptor(first / "file", os.O_RDONLY) as local_reader, \
            open_descriptor(second / "file") as remote_writer:
        expected = b""
        for observe in (lambda: os.pread(descriptor, 1 << 24, 0) == expected,
                        lambda: os.pread(local_reader, 1 << 24, 0) == expected,
                        lambda: os.pread(remote_writer, 1 << 24, 0) == expected,
                        lambda: os.fstat(descriptor).st_size == len(expected),
                        lambda: os.stat(first / "file").st_size == len(expected),
                        lambda: os.lseek(descriptor, 0, os.SEEK_END) == len(expected),
                        lambda: (first / "file").read_bytes() == expected):
            expected += write_rows(descriptor, len(expected))
            assert observe(), observe.__code__.co_firstlineno


def check_overwrite_changes_modification_time(first):
    with open_descriptor(first / "file") as descriptor:
        write_rows(descriptor)
        os.utime(descriptor, (1, 1))
        assert os.fstat(descriptor).st_mtime == 1
        os.pwrite(descriptor, b"new", 0)
        assert os.fstat(descriptor).st_mtime > 1


def check_later_calls_win(first, second):
    with open_descriptor(first / "file") as descriptor, \
            open_descriptor(second / "file") as remote_descriptor:
        expected = bytearray(write_rows(descriptor))
        for index in range(200):
            target = remote_descriptor if index % 3 == 2 else descriptor
            data = os.urandom(400_000 if index % 50 == 7 else 5000)
            os.pwrite(target, data, index * 1000)
            expected[index * 1000:index * 1000 + len(data)] = data
        os.ftruncate(descriptor, 500_000)
    assert (second / "file").read_bytes() == expected[:500_000]


def check_file_offset_follows_each_kind_of_call(first, second):
    parts = [os.urandom(100 + index) for index in range(4 * ROW_COUNT)]
    with open_descriptor(first / "file") as descriptor:
        write_rows(descriptor)
        os.ftruncate(descriptor, 0)
        for index in range(0, len(parts), 4):
            os.write(descriptor, parts[index])
            os.writev(descriptor, [parts[index + 1], b"", parts[index + 2]])
            os.pwritev(descriptor, [parts[index + 3]], -1)
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == sum(map(len, parts[:index + 4]))
    assert (second / "file").read_bytes() == b"".join(parts)


def check_threads_and_children_share_the_file_offset(first, second):
    def write_records(name):
        for index in range(ROW_COUNT):
            os.write(descriptor, b"%c %06d\n" % (name, index))

    with open_descriptor(first / "file") as descriptor:
        write_records(ord("a"))
        threads = [threading.Thread(target=write_records, args=[name]) for name in b"bcde"]
        for thread in threads:
            thread.start()
        run_child(write_records, ord("f"))
        for thread in threads:
            thread.join()
    lines = (second / "file").read_bytes().splitlines()
    assert sorted(lines, key=lambda line: line[:1]) == [
        b"%c %06d" % (name, index) for name in b"abcdef" for index in range(ROW_COUNT)]


def check_forked_child_has_its_own_region(first, second):
    def write_in_child():
        (first / "child").write_bytes(write_rows(descriptor, len(data)))

    with open_descriptor(first / "file") as descriptor:
        data = write_rows(descriptor)
        run_child(write_in_child)
        data = write_rows(descriptor)
    assert (second / "file").read_bytes() == data + (second / "child").read_bytes()


def check_writes_survive_kill_and_exec(first, second):
    data = os.urandom(ROW_SIZE * ROW_COUNT)

    def write_and_end(name, end_process):
        descriptor = os.open(first / name, os.O_WRONLY | os.O_CREAT)
        os.set_inheritable(descriptor, True)
        with expect_staging(ROW_COUNT):
            for start in range(0, len(data), ROW_SIZE):
                os.pwrite(descriptor, data[start:start + ROW_SIZE], start)
        end_process()

    run_child(write_and_end, "exec", lambda: os.execlp("true", "true"))
    process_id = fork_function(write_and_end, "kill", lambda: os.kill(os.getpid(), signal.SIGKILL))
    assert os.waitpid(process_id, 0)[1] == signal.SIGKILL
    assert (second / "exec").read_bytes() == data
    wait_until(lambda: (second / "kill").read_bytes() == data, "the writes are committed")


def check_reused_descriptor_number_names_the_new_file(first, second):
    for flags in os.O_WRONLY, os.O_RDONLY, os.O_WRONLY | os.O_APPEND:
        for name in "file", "other":
            (first / "other").write_bytes(b"other")
            with open_descriptor(first / "file", os.O_RDWR | os.O_CREAT | os.O_TRUNC) as descriptor:
                os.ftruncate(descriptor, ROW_SIZE * ROW_COUNT)
                with open_descriptor(first / name, flags) as replacement:
                    expected = {"file": write_rows(descriptor), "other": b"other"}
                    os.dup2(replacement, descriptor)
                    if flags == os.O_RDONLY:
                        with expect_error(errno.EBADF):
                            os.pwrite(descriptor, b"new", 0)
                    else:
                        os.pwrite(descriptor, b"new", 0)
                        expected[name] = (expected[name] + b"new" if flags & os.O_APPEND
                                          else b"new" + expected[name][3:])
            assert {name: (second / name).read_bytes() for name in expected} == expected
    with expect_error(errno.EBADF):
        os.pwrite(descriptor, b"new", 0)


def check_writes_beside_dup2_reach_one_of_its_files(first, second):
    """One thread writes, and another replaces its descriptor at random times."""
    def write_records(write_record):
        while not is_finished.is_set():
            assert write_record(b"%100d" % len(records), 100 * len(records)) == 100
            records.append(b"%100d" % len(records))

    for is_positional in False, True:
        names = [f"{is_positional}{index}" for index in range(30)]
        records, is_finished = [], threading.Event()
        with open_descriptor(first / names[0]) as descriptor:
            thread = threading.Thread(target=write_records, args=[
                (lambda data, offset: os.pwrite(descriptor, data, offset)) if is_positional
                else lambda data, _: os.write(descriptor, data)])
            thread.start()
            for name in names[1:]:
                with open_descriptor(first / name) as replacement:
                    time.sleep(random.uniform(0, 0.005))
                    os.dup2(replacement, descriptor)
            is_finished.set()
            thread.join()
        contents = [(second / name).read_bytes() for name in names]
        if is_positional:
            offset = 0
            for index, content in enumerate(contents):
                assert not content[:offset].strip(b"\0"), names[index]
                contents[index] = content[offset:]
                offset = max(offset, len(content))
        assert b"".join(contents) == b"".join(records)


def check_raw_call_sees_an_extension_after_its_commit(first):
    for name, commit in ("fsync", os.fsync), ("close", lambda number: os.close(os.dup(number))):
        with open_descriptor(first / name) as descriptor, \
                open_descriptor(first / name, os.O_RDONLY) as reader, \
                open_descriptor(first / "copy", os.O_WRONLY | os.O_CREAT) as target:
            offset = ctypes.c_long(len(write_rows(descriptor)) - 100)
            commit(descriptor)
            assert call_libc("syscall", SYS_COPY_FILE_RANGE, reader, ctypes.addressof(offset),
                             target, 0, 100, 0) == 100, name


def check_close_of_a_duplicate_commits(first, second):
    with open_descriptor(first / "file") as descriptor:
        expected = b""
        for _ in range(2):
            expected += write_rows(descriptor, len(expected))
            os.close(os.dup(descriptor))
            assert (second / "file").read_bytes() == expected


def check_append_follows_staged_writes(first, second):
    for name in "flag", "call", "other":
        with open_descriptor(first / name) as descriptor:
            data = write_rows(descriptor)
            if name == "other":
                with open_descriptor(first / name, os.O_WRONLY | os.O_APPEND) as appender:
                    data += write_rows_through_kernel(descriptor, len(data))
                    os.write(appender, b"end")
                    offset = os.lseek(appender, 0, os.SEEK_CUR)
            else:
                if name == "flag":
                    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
                os.pwritev(descriptor, [b"end"], -1, os.RWF_APPEND if name == "call" else 0)
                offset = os.lseek(descriptor, 0, os.SEEK_CUR)
        assert offset == len(data) + 3, name
        assert (second / name).read_bytes() == data + b"end"


def check_append_follows_staged_writes_of_another_descriptor(first):
    with open_descriptor(first / "file") as descriptor, open_descriptor(first / "file") as appender:
        size = len(write_rows(descriptor))
        fcntl.fcntl(appender, fcntl.F_SETFL, os.O_APPEND)
        os.write(appender, b"end")
        assert os.lseek(appender, 0, os.SEEK_CUR) == size + 3


def write_rows_through_kernel(descriptor, offset):
    data = os.urandom(1000)
    for start in range(0, len(data), 10):
        assert not is_write_staged(descriptor, data[start:start + 10], offset + start)
    return data


def check_synchronous_writes_commit(first, second):
    with open_descriptor(first / "file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC) as descriptor:
        data = write_rows_through_kernel(descriptor, 0)
        assert (second / "file").read_bytes() == data
    with open_descriptor(first / "file") as descriptor:
        data = write_rows(descriptor)
        os.pwritev(descriptor, [b"end"], len(data), os.RWF_DSYNC)
        assert (second / "file").read_bytes() == data + b"end"


def check_file_size_limit_applies(first):
    def write_beyond_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        with open_descriptor(first / "file") as descriptor:
            size = len(write_rows(descriptor))
            resource.setrlimit(resource.RLIMIT_FSIZE, (size + 2, size + 2))
            os.lseek(descriptor, size, os.SEEK_SET)
            assert os.write(descriptor, b"long") == 2
            with expect_error(errno.EFBIG):
                os.write(descriptor, b"long")
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == os.fstat(descriptor).st_size == size + 2

    run_child(write_beyond_limit)


def check_invalid_arguments_fail(first):
    with open_descriptor(first / "file") as descriptor:
        data = write_rows(descriptor)
        buffer = (ctypes.c_long * 2)(4096, 100)  # An iovec with an unmapped address.
        for name, address, count in [
                ("pwrite", 4096, 100), ("pwrite", 0, 100), ("pwrite", -100, 100),
                ("pwritev", 4096, 1), ("pwritev", ctypes.addressof(buffer), 1)]:
            with expect_error(errno.EFAULT):
                call_libc(name, descriptor, address, count, 0)
        with expect_error(errno.EINVAL):
            os.pwrite(descriptor, b"new", -2)
        with expect_error(errno.EINVAL):
            os.pwritev(descriptor, [b"n"] * 1025, 0)
        assert os.pwrite(descriptor, b"", 2 * len(data)) == 0
        assert os.pread(descriptor, 1 << 24, 0) == data


def check_write_clears_set_user_id_bit(first, second):
    def write_as_other_user():
        os.setuid(12345)
        call_libc("prctl", PR_SET_DUMPABLE, 1)  # For access to /proc/self.
        with open_descriptor(f"/proc/self/fd/{descriptor}", os.O_WRONLY) as own_descriptor:
            write_rows(own_descriptor)
            os.fchmod(own_descriptor, 0o4755)
            os.pwrite(own_descriptor, b"new", 0)
            assert os.fstat(own_descriptor).st_mode & stat.S_ISUID == 0

    if os.geteuid() == 0:
        with open_descriptor(first / "file") as descriptor:
            os.fchown(descriptor, 12345, 12345)
            run_child(write_as_other_user)


def check_calls_that_use_the_cached_size_see_an_extension(first):
    def copy_range(descriptor, size):
        # For a target that may be mapped, the copy would go through the page cache.
        with open_descriptor(first / "copy", os.O_WRONLY | os.O_CREAT) as target:
            assert os.copy_file_range(descriptor, target, 100, size - 100, 0) == 100
        return (first / "copy").read_bytes()

    def send_range(descriptor, size):
        with open_descriptor(first / "copy") as target:
            assert os.sendfile(target, descriptor, size - 100, 100) == 100
            return os.pread(target, 100, 0)

    def map_range(descriptor, size):
        # The mmap module would call fstat(), which updates the size.
        libc.mmap.restype = ctypes.c_long
        address = call_libc("mmap", 0, size, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, 0)
        tail = ctypes.string_at(address + size - 100, 100)
        call_libc("munmap", address, size)
        return tail

    for read_tail in copy_range, send_range, map_range:
        with open_descriptor(first / read_tail.__name__) as descriptor:
            data = write_rows(descriptor)
            assert read_tail(descriptor, len(data)) == data[-100:]
            if read_tail is copy_range:
                write_rows(descriptor, len(data))
            elif read_tail is map_range:  # Depending on the kernel, sendfile() caches pages too.
                write_rows_through_kernel(descriptor, len(data))


def check_rewrites_with_one_descriptor_number_are_staged(first, second):
    for _ in range(3):
        with open_descriptor(first / "file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as descriptor:
            data = write_rows(descriptor)
        assert (second / "file").read_bytes() == data


def check_process_without_the_library_sees_an_extension(first):
    expect_extension_in_other_process(first, remove_interception(os.environ))


def expect_extension_in_other_process(first, environment):
    source = ("import os, sys; source = os.open(sys.argv[1], os.O_RDONLY); print(flush=True);"
              "print(os.copy_file_range(source, os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT), 10,"
              "int(input())))")
    with open_descriptor(first / "file") as descriptor:
        size = len(write_rows(descriptor))
        with subprocess.Popen([sys.executable, "-c", source, first / "file", first / "copy"],
                              env=environment, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, text=True) as reader:
            reader.stdout.readline()
            write_rows(descriptor)  # Overwrites need no current size.
            size += len(write_rows_through_kernel(descriptor, size))
            assert reader.communicate(f"{size - 10}\n")[0] == "10\n"


def check_process_that_ignores_its_preload_sees_an_extension(first):
    """As a static program does. Here the variable names a file that does not exist."""
    expect_extension_in_other_process(first, {"LD_PRELOAD": f"/missing/{LIBRARY.name}"})


def check_mapping_shows_later_writes(first):
    if not HAS_SHARED_MAPPINGS:
        return
    with open_descriptor(first / "file") as descriptor:
        size = len(write_rows(descriptor))
        with mmap.mmap(descriptor, size) as mapping:
            data = write_rows(descriptor)
            assert mapping[:] == data
            data = write_rows_through_kernel(descriptor, 0)
            assert mapping[:len(data)] == data


def check_lock_survives_a_new_region(first, second):
    def take_lock():
        with open_descriptor(second / "file") as other, expect_error(errno.EAGAIN, errno.EACCES):
            fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)

    with open_descriptor(first / "file") as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        data = write_rows(descriptor)
        run_child(take_lock)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        assert (second / "file").read_bytes() == data


def check_process_without_free_descriptors_writes(first, second):
    def write_at_limit():
        with open_descriptor(first / "file") as descriptor:
            resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor + 1 + spare_count,) * 2)
            for offset in range(ROW_COUNT):
                os.pwrite(descriptor, b"%d" % spare_count, offset)

    for spare_count in range(5):
        run_child(write_at_limit)
        assert (second / "file").read_bytes() == b"%d" % spare_count * ROW_COUNT


def check_more_files_than_regions(first, second):
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(first / str(index)))
                       for index in range(40)]
        for count in range(20):
            for index, descriptor in enumerate(descriptors):
                record = b"%d," % index
                os.pwrite(descriptor, record, count * len(record))
    assert all((second / str(index)).read_bytes() == b"%d," % index * 20 for index in range(40))
    with open_descriptor(first / "file") as descriptor:
        write_rows(descriptor)

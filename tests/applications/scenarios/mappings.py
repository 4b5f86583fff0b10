"""Shared mappings. `first`, `second` and `third` are one directory on three mounts."""

import errno
import fcntl
import mmap
import os
import random
from concurrent.futures import ThreadPoolExecutor

from applications.system_calls import expect_error, open_descriptor

PAGE_SIZE = mmap.PAGESIZE


def pad_page(content):
    """A partial last page would be written back before another machine changes it."""
    return content.ljust(PAGE_SIZE, b".")


def expect_lost_stores(descriptor, mapping):
    """Closes both arguments."""
    with expect_error(errno.EIO):
        mapping.flush()
    mapping.close()
    for function, arguments in [(os.fsync, ()), (os.write, (b"more",)), (os.close, ())]:
        with expect_error(errno.EIO):
            function(descriptor, *arguments)


def check_store_into_an_outdated_page_fails(first, second):
    """The kernel does not say whether the bytes that kept their value were stored."""
    for stored_bytes in [b"AAAACCCC", b"AAAAAAAA"]:
        (first / "file").write_bytes(pad_page(b"AAAAAAAA"))
        descriptor = os.open(first / "file", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 8)
        assert mapping[:] == b"AAAAAAAA"
        with open_descriptor(second / "file") as writer:
            os.write(writer, b"BBBBBBBB")
        mapping[:] = stored_bytes
        expect_lost_stores(descriptor, mapping)
        assert (second / "file").read_bytes() == pad_page(b"BBBBBBBB")
        assert (first / "file").read_bytes() == pad_page(b"BBBBBBBB")


def check_store_does_not_replace_a_later_uncommitted_write(first, second):
    (first / "file").write_bytes(pad_page(b"..."))
    descriptor = os.open(first / "file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"old"
    with open_descriptor(second / "file") as writer:
        os.write(writer, b"NEW")
        expect_lost_stores(descriptor, mapping)
    assert (second / "file").read_bytes() == pad_page(b"NEW")


def check_lost_store_marks_the_file_as_incomplete(first, second):
    """A program that calls only munmap() gets no error."""
    (first / "file").write_bytes(pad_page(b".."))
    descriptor = os.open(first / "file", os.O_RDWR)
    with mmap.mmap(descriptor, 2) as mapping:
        mapping[0:1] = b"a"
        with open_descriptor(second / "file") as writer:
            os.pwrite(writer, b"b", 1)
    with expect_error(errno.EIO):
        os.rename(second / "file", second / "renamed")
    with expect_error(errno.EIO):
        os.close(descriptor)
    with open_descriptor(second / "file") as writer:
        os.write(writer, pad_page(b"ab"))
    os.rename(second / "file", second / "renamed")


def check_machines_store_into_their_own_pages(first, second, third):
    (first / "file").write_bytes(b"." * 3 * PAGE_SIZE)
    with open_descriptor(first / "file") as left, open_descriptor(second / "file") as right:
        with mmap.mmap(left, 0) as left_mapping, mmap.mmap(right, 0) as right_mapping:
            assert left_mapping[:] == right_mapping[:]
            for value in b"ab":
                left_mapping[0] = right_mapping[PAGE_SIZE] = value
                with open_descriptor(third / "file") as descriptor:
                    os.pwrite(descriptor, bytes([value]), 2 * PAGE_SIZE)
                left_mapping.flush()
                right_mapping.flush()
                assert (third / "file").read_bytes() == bytes([value]).ljust(PAGE_SIZE, b".") * 3


def check_machines_share_a_page_under_a_lock(first, second):
    (first / "file").write_bytes(b"\0")
    increment_count = 20

    def increment_counter(directory):
        with open_descriptor(directory / "file") as descriptor, mmap.mmap(descriptor, 1) as mapping:
            for _ in range(increment_count):
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                mapping[0] += 1
                fcntl.flock(descriptor, fcntl.LOCK_UN)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(increment_counter, [first, second]))
    assert (first / "file").read_bytes() == bytes([2 * increment_count])


def check_stores_writes_and_truncates_of_one_machine(first, second):
    generator = random.Random(7)
    expected = bytearray(generator.randbytes(5 * PAGE_SIZE))
    (first / "file").write_bytes(expected)
    with open_descriptor(first / "file") as descriptor, open_descriptor(first / "file") as other:
        with mmap.mmap(descriptor, 0) as mapping:
            for _ in range(300):
                offset = generator.randrange(len(expected))
                data = generator.randbytes(generator.randint(1, min(6000, len(expected) - offset)))
                action = generator.random()
                if action < 0.5:
                    mapping[offset:offset + len(data)] = expected[offset:offset + len(data)] = data
                elif action < 0.7:
                    os.pwrite(other, data, offset)
                    expected[offset:offset + len(data)] = data
                elif action < 0.85:
                    size = generator.randint(1, len(mapping))
                    os.ftruncate(other, size)
                    expected = expected[:size].ljust(size, b"\0")
                else:
                    assert os.fstat(other).st_size == len(expected)
                    assert mapping[:len(expected)] == expected
    assert (second / "file").read_bytes() == expected


def check_concurrent_stores_and_writes_to_one_page(first, second):
    (first / "file").write_bytes(bytes(2))
    last_value = 200
    with open_descriptor(first / "file") as descriptor, mmap.mmap(descriptor, 2) as mapping:
        def write_values():
            for value in range(last_value + 1):
                os.pwrite(descriptor, bytes([value]), 1)

        with ThreadPoolExecutor(1) as executor:
            writes = executor.submit(write_values)
            while not writes.done():
                mapping[0] ^= 1
                os.sched_yield()
            writes.result()
        mapping[0] = 7
    assert (second / "file").read_bytes() == bytes([7, last_value])


def check_truncate_by_another_machine_discards_stores(first, second):
    for name, old_content in [("zeros", bytes(8192)), ("letters", b"x" * 8192)]:
        (first / name).write_bytes(old_content)
        with open_descriptor(first / name) as descriptor, mmap.mmap(descriptor, 0) as mapping:
            mapping[4096:4099] = b"old"
            (second / name).write_bytes(b"new")
        assert (second / name).read_bytes() == b"new" and os.listxattr(second / name) == []


def check_locks_cover_mappings(first, second):
    (first / "counter").write_bytes(b"\0")
    with open_descriptor(first / "counter") as left, open_descriptor(second / "counter") as right:
        with mmap.mmap(left, 1) as left_page, mmap.mmap(right, 1) as right_page:
            for descriptor, page in [(left, left_page), (right, right_page)] * 5:
                fcntl.lockf(descriptor, fcntl.LOCK_EX)
                page[0] += 1
                fcntl.lockf(descriptor, fcntl.LOCK_UN)
    assert (first / "counter").read_bytes() == bytes([10])


def check_mapping_and_system_calls_agree(first):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"a" * 10_000)
        with mmap.mmap(descriptor, 10_000) as mapping:
            os.pwrite(descriptor, memoryview(mapping)[:10], 5000)
            os.pwrite(descriptor, b"bb", 1)
            assert mapping[:4] == b"abba"
            mapping[2:3] = b"c"
            assert os.pread(descriptor, 4, 0) == b"abca"

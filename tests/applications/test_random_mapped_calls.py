"""Three mounts make random calls on one mapped file, and the same calls on a local file.

Each machine stores and writes only into its own pages, but all of them extend the file.
"""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import functools
import mmap
import os
import random
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from applications.contention import repeat_in_children
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from support.cluster import Cluster

pytestmark = needs_shared_mappings

MACHINE_COUNT = 3
PAGE_SIZE = mmap.PAGESIZE
MAPPING_LENGTH = 256 * PAGE_SIZE
MS_SYNC = 4
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def copy_memory(target_address: int, source_address: int, length: int) -> bool:
    """Returns False where an access to `target_address` would raise SIGBUS."""
    target, source = [(ctypes.c_size_t * 2)(address, length)
                      for address in (target_address, source_address)]
    count, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    return LIBC.process_vm_readv(os.getpid(), target, count, source, count, flags) == length


class MappedFile:
    """Two descriptors, and a mapping of the first that reaches past the end of the file."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.descriptors = [os.open(path, os.O_RDWR | os.O_CREAT)]
        self.address = LIBC.mmap(None, ctypes.c_size_t(MAPPING_LENGTH),
                                 mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                                 self.descriptors[0], ctypes.c_long(0))

    def access_memory(self, offset: int, copy: Callable[[], bool]) -> None:
        """A page wholly past the kernel's cached size is accessible after a read() of it."""
        if not copy():
            os.pread(self.descriptors[0], 1, offset)
            if not copy():
                raise OSError(errno.EIO, f"a page of {self.path} is not accessible")

    def store_bytes(self, offset: int, data: bytes) -> None:
        source = ctypes.create_string_buffer(data, len(data))
        self.access_memory(
            offset, lambda: copy_memory(self.address + offset, ctypes.addressof(source), len(data)))

    def load_bytes(self, offset: int, length: int) -> bytes:
        target = ctypes.create_string_buffer(length)
        self.access_memory(
            offset, lambda: copy_memory(ctypes.addressof(target), self.address + offset, length))
        return target.raw

    def sync_mapping(self) -> None:
        if LIBC.msync(ctypes.c_void_p(self.address), ctypes.c_size_t(MAPPING_LENGTH), MS_SYNC) != 0:
            raise OSError(ctypes.get_errno(), f"msync of {self.path}")

    def refresh_pages(self) -> None:
        for operation in (fcntl.LOCK_SH, fcntl.LOCK_UN):
            fcntl.flock(self.descriptors[0], operation)

    def toggle_second_descriptor(self) -> None:
        if len(self.descriptors) == 1:
            self.descriptors.append(os.open(self.path, os.O_RDWR))
        else:
            os.close(self.descriptors.pop())

    def close(self) -> None:
        LIBC.munmap(ctypes.c_void_p(self.address), ctypes.c_size_t(MAPPING_LENGTH))
        with contextlib.ExitStack() as stack:
            for descriptor in self.descriptors:
                stack.callback(os.close, descriptor)


class Machine:
    """Calls the mount first, so the local file is never the longer one."""

    def __init__(self, index: int, files: list[MappedFile], seed: str) -> None:
        self.index, self.files, self.generator = index, files, random.Random(seed)

    def get_size(self) -> int:
        return os.fstat(self.files[1].descriptors[0]).st_size

    def call_both(self, call: Callable[[MappedFile], object]) -> None:
        actual, expected = map(call, self.files)
        assert actual == expected

    def draw_data(self, max_length: int) -> bytes:
        length = self.generator.randint(1, min(max_length, self.generator.choice([8, 500, 4096])))
        return bytes(length) if self.generator.random() < 0.3 else self.generator.randbytes(length)

    def draw_range(self, end: int) -> tuple[int, bytes] | None:
        """Returns data for one of this machine's pages, mostly the last, below `end`."""
        offsets = range(self.index * PAGE_SIZE, end, MACHINE_COUNT * PAGE_SIZE)
        if not offsets:
            return None
        start = offsets[-1] if self.generator.random() < 0.7 else self.generator.choice(offsets)
        end = min(end, start + PAGE_SIZE)
        offset = self.generator.randrange(start, end)
        return offset, self.draw_data(end - offset)

    def draw_larger_size(self) -> int:
        return self.get_size() + self.generator.randint(1, self.generator.choice([300, 300, 6000]))

    def make_independent_call(self) -> None:
        """The result does not depend on the order among the machines."""
        kind = self.generator.choices(
            ["store", "load", "pread", "pwrite", "fallocate", "msync", "fstat", "chmod", "lock",
             "reopen"], weights=[12, 3, 1, 3, 3, 3, 1, 1, 1, 1])[0]
        size = self.draw_larger_size() if kind in ("pwrite", "fallocate") else self.get_size()
        if not (piece := self.draw_range(size)):
            kind, piece, size = "fallocate", (0, b""), self.draw_larger_size()
        offset, data = piece
        self.call_both({
            "store": lambda file: file.store_bytes(offset, data),
            "load": lambda file: file.load_bytes(offset, len(data)),
            "pread": lambda file: os.pread(file.descriptors[-1], len(data), offset),
            "pwrite": lambda file: os.pwrite(file.descriptors[-1], data, offset),
            "fallocate": lambda file: os.posix_fallocate(file.descriptors[-1], 0, size),
            "msync": MappedFile.sync_mapping,
            "fstat": lambda file: os.fstat(file.descriptors[0]).st_uid,
            "chmod": lambda file: os.chmod(file.descriptors[0], 0o600),
            "lock": MappedFile.refresh_pages,
            "reopen": MappedFile.toggle_second_descriptor,
        }[kind])

    def extend_at_the_end(self) -> None:
        size, data = self.draw_larger_size(), self.draw_data(PAGE_SIZE)
        self.call_both(self.generator.choice([
            lambda file: os.pwritev(file.descriptors[-1], [data], 0, os.RWF_APPEND),
            lambda file: os.ftruncate(file.descriptors[-1], size),
            lambda file: os.truncate(file.path, size),
        ]))


@pytest.fixture
def directories(cluster: Cluster, tmp_path: Path) -> list[Path]:
    """The mount points, and then a local directory."""
    return [*(cluster.mount().path for _ in range(MACHINE_COUNT)), tmp_path]


@contextlib.contextmanager
def compare_files(directories: list[Path], name: str) -> Iterator[list[Machine]]:
    *paths, local_path = [directory / name for directory in directories]
    with contextlib.ExitStack() as stack:
        machines = [
            Machine(index, [stack.enter_context(contextlib.closing(MappedFile(file_path)))
                            for file_path in (path, local_path)], f"{name}/{index}")
            for index, path in enumerate(paths)]
        yield machines
        for machine in machines:
            machine.files[0].sync_mapping()
    actual, expected = paths[0].read_bytes(), local_path.read_bytes()
    different_offsets = [offset for offset, values in enumerate(zip(actual, expected, strict=True))
                         if values[0] != values[1]]
    assert not different_offsets


@pytest.mark.parametrize("seed", range(3))
def test_sequential_calls_match_a_local_file(directories: list[Path], seed: int) -> None:
    for name in (f"{seed}-{index}" for index in range(4)):
        generator = random.Random(name)
        with compare_files(directories, name) as machines:
            for _ in range(150):
                machine, fraction = generator.choice(machines), generator.random()
                if fraction < 0.85:
                    machine.make_independent_call()
                elif fraction < 0.98:
                    machine.extend_at_the_end()
                else:
                    # A truncate changes the pages of all machines, so they synchronize around it.
                    size = generator.randint(0, machine.get_size())
                    for other in machines:
                        other.files[0].refresh_pages()
                    machine.call_both(lambda file: os.ftruncate(file.descriptors[0], size))


def run_machines(machines: list[Machine], call_count: int) -> None:
    def make_calls(machine: Machine) -> None:
        for _ in range(call_count):
            machine.make_independent_call()

    with concurrent.futures.ThreadPoolExecutor(len(machines)) as executor:
        list(executor.map(make_calls, machines))


@pytest.mark.parametrize("seed", range(3))
def test_concurrent_calls_match_a_local_file(directories: list[Path], seed: int) -> None:
    for index in range(4):
        with compare_files(directories, f"{seed}-{index}") as machines:
            run_machines(machines, call_count=60)


def stat_files(directories: list[Path], name: str) -> None:
    for directory in directories[:MACHINE_COUNT]:
        (directory / name).stat()


@pytest.mark.parametrize("seed", range(2))
def test_stores_beside_stat_calls_are_saved_or_reported(directories: list[Path], seed: int) -> None:
    """A stat() that applies an outdated size can zero the first page that a machine reads."""
    saved_count = 0
    for name in (f"{seed}-{index}" for index in range(12)):
        (directories[0] / name).touch()
        try:
            with (repeat_in_children(functools.partial(stat_files, directories, name)),
                  compare_files(directories, name) as machines):
                run_machines(machines, call_count=20)
            saved_count += 1
        except OSError as error:
            if error.errno != errno.EIO or isinstance(error.__context__, AssertionError):
                raise
    assert saved_count >= 9
    if saved_count < 12:
        pytest.xfail(f"{12 - saved_count} of 12 files gave EIO without a fault; it is a race")


def report_or_apply_size(path: Path, generator: random.Random) -> None:
    """Makes one of the calls whose replies have a size, and which change no byte."""
    def use_descriptor(flags: int, call: Callable[[int], object]) -> None:
        with open_descriptor(path, flags) as descriptor:
            call(descriptor)

    def add_link() -> None:
        link_path = path.with_suffix(f".{os.getpid()}")
        os.link(path, link_path)
        link_path.unlink()

    generator.choice([
        path.stat, path.touch, add_link, lambda: path.chmod(0o600),
        lambda: os.access(path, os.R_OK), lambda: os.close(os.open(path, os.O_PATH)),
        lambda: os.listdir(path.parent),
        lambda: use_descriptor(os.O_RDONLY, lambda number: os.lseek(number, 0, os.SEEK_END)),
        lambda: use_descriptor(os.O_RDWR, lambda number: os.pread(number, 1 << 20, 0)),
        lambda: use_descriptor(os.O_WRONLY, lambda number: os.posix_fallocate(number, 0, 1)),
    ])()


@pytest.mark.parametrize("seed", range(2))
def test_stores_beside_every_call_with_a_size_are_saved(directories: list[Path], seed: int) -> None:
    for name in (f"{seed}-{index}" for index in range(6)):
        for directory in directories[0], directories[-1]:
            (directory / name).write_bytes(b"\0")
        calls = [functools.partial(report_or_apply_size, directory / name,
                                   random.Random(f"{name}/{index}"))
                 for index, directory in enumerate(directories[:MACHINE_COUNT])]
        with compare_files(directories, name) as machines:
            for machine in machines:
                machine.call_both(lambda file: file.load_bytes(0, 1))
            with repeat_in_children(*calls):
                run_machines(machines, call_count=20)

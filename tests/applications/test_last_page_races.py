"""Another machine has extended the last mapped page, and a local call raises the cached size."""

import contextlib
import errno
import mmap
import os
from collections.abc import Iterator

import pytest

from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from applications.test_mapped_stores import grow_file, map_and_append, store_or_fail
from applications.test_open_waits_and_races import run_concurrently
from support.cluster import Cluster

pytestmark = needs_shared_mappings


@contextlib.contextmanager
def permit_reported_loss() -> Iterator[None]:
    """Unlike suppress(), it keeps a failed assertion that the EIO of a close() has replaced."""
    try:
        yield
    except OSError as error:
        if error.errno != errno.EIO or isinstance(error.__context__, AssertionError):
            raise


@pytest.mark.parametrize("tail", [bytes(100), b"b" * 100], ids=["zeros", "data"])
@pytest.mark.parametrize("flags", [0, os.RWF_APPEND], ids=["pwrite", "append"])
def test_store_before_a_local_extension_is_saved_or_reported(cluster: Cluster, tail: bytes,
                                                             flags: int) -> None:
    roots = Machines(cluster, 2).paths
    for index in range(80):
        path, other_path = [root / str(index) for root in roots]
        path.write_bytes(b"a" * 100)
        with (permit_reported_loss(), open_descriptor(path) as descriptor,
              mmap.mmap(descriptor, 0) as mapping):
            with other_path.open("ab") as file:
                file.write(tail)
            store_or_fail(mapping, 150, b"stored")
            run_concurrently(
                (0.001, lambda: os.pwritev(descriptor, [b"x" * mmap.PAGESIZE], 2 * mmap.PAGESIZE,
                                           flags)),
                (0.0001 * (index % 40), lambda: os.pread(descriptor, 1, 0)))
            mapping.flush()
            assert other_path.read_bytes()[100:200] == tail[:50] + b"stored" + tail[56:]


@pytest.mark.parametrize("call", ["ftruncate", "fallocate"])
def test_first_store_during_a_growth_keeps_the_bytes_of_another_machine(cluster: Cluster,
                                                                        call: str) -> None:
    roots = Machines(cluster, 2).paths
    for index in range(12):
        paths = [root / str(index) for root in roots]
        with permit_reported_loss(), map_and_append(paths) as (descriptor, mapping):
            run_concurrently((0.001, lambda: grow_file(descriptor, call)),
                             (0.0003 * index, lambda: store_or_fail(mapping, 0, b"s")))
            mapping.flush()
            assert paths[1].read_bytes() == b"s" + b"a" * 99 + b"b" * 100 + bytes(50)


@pytest.mark.parametrize("call", ["ftruncate", "fallocate"])
@pytest.mark.parametrize("writer_index", [0, 1])
def test_zeros_are_saved_after_a_finished_growth(cluster: Cluster, call: str,
                                                 writer_index: int) -> None:
    paths = [root / "file" for root in Machines(cluster, 2).paths]
    paths[0].write_bytes(b"a" * 100)
    with open_descriptor(paths[0]) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        run_concurrently((0, lambda: grow_file(descriptor, call)))
        with open_descriptor(paths[writer_index]) as writer:
            os.pwrite(writer, b"b" * 100, 100)
        store_or_fail(mapping, 100, bytes(100))
        mapping.flush()
    assert paths[1].read_bytes() == b"a" * 100 + bytes(150)

"""Another machine has extended the last mapped page, and a local call raises the cached size."""

import concurrent.futures
import contextlib
import errno
import mmap
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from applications.test_mapped_stores import grow_file, map_and_append, store_or_fail
from applications.test_open_waits_and_races import run_concurrently
from support.build import BINARY
from support.cluster import Cluster
from support.delay import delay_traffic
from support.users import needs_root

pytestmark = needs_shared_mappings

REPLY_DELAY = 0.02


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


@pytest.fixture
def delayed_roots(start_cluster: Callable[..., Cluster]) -> Iterator[list[Path]]:
    """Yields two mount points. Each reply to the first takes REPLY_DELAY seconds."""
    cluster = start_cluster(metadata_servers=1, is_partitionable=True)
    with delay_traffic(BINARY.parent / "leasefs_packet_delay", cluster.get_group_id("delayed"), 1,
                       int(REPLY_DELAY * 1e6)):
        yield [cluster.mount(name="delayed").path, cluster.mount().path]


def extend_file(descriptor: int, call: str) -> None:
    if call == "fallocate":
        grow_file(descriptor, call)
        return
    flags = {"pwrite": 0, "append": os.RWF_APPEND, "synchronous": os.RWF_DSYNC}[call]
    os.pwritev(descriptor, [b"x" * mmap.PAGESIZE], 2 * mmap.PAGESIZE, flags)


def check_store_during_extension(roots: list[Path], call: str, is_page_cached: bool,
                                 is_remote_write_concurrent: bool, has_layout: bool) -> None:
    """The second mount adds zeros. The first stores into them during its own `call`."""
    for index in range(4):
        path, other_path = [root / str(index) for root in roots]
        other_path.write_bytes(b"a" * 100)
        with (permit_reported_loss(), open_descriptor(other_path) as writer,
              open_descriptor(path) as descriptor, mmap.mmap(descriptor, 0) as mapping,
              concurrent.futures.ThreadPoolExecutor() as executor):
            def add_zeros() -> None:
                os.pwritev(writer, [bytes(100)], 100, os.RWF_DSYNC)

            if has_layout:
                for holder in (writer, descriptor):
                    os.pwritev(holder, [b"a"], 0, os.RWF_DSYNC)
            if is_page_cached:
                assert mapping[:1] == b"a"
            if not is_remote_write_concurrent:
                add_zeros()
            extension = executor.submit(extend_file, descriptor, call)
            time.sleep((index + 0.25) * REPLY_DELAY)
            if is_remote_write_concurrent:
                add_zeros()
            store_or_fail(mapping, 150, b"stored")
            os.pread(descriptor, 1, 0)  # It writes the page back.
            extension.result()
            mapping.flush()
            assert other_path.read_bytes()[150:156] == b"stored"


@needs_root
@pytest.mark.parametrize("call,has_layout", [("pwrite", False), ("pwrite", True), ("append", True),
                                             ("fallocate", False)])
@pytest.mark.parametrize("is_page_cached", [True, False], ids=["cached", "uncached"])
def test_store_during_a_slow_extension_is_saved_or_reported(
        delayed_roots: list[Path], call: str, has_layout: bool, is_page_cached: bool) -> None:
    check_store_during_extension(delayed_roots, call, is_page_cached=is_page_cached,
                                 is_remote_write_concurrent=False, has_layout=has_layout)


@needs_root
@pytest.mark.parametrize("call", ["synchronous", "fallocate"])
def test_store_during_extensions_by_two_machines_is_saved_or_reported(
        delayed_roots: list[Path], call: str) -> None:
    check_store_during_extension(delayed_roots, call, is_page_cached=True,
                                 is_remote_write_concurrent=True, has_layout=False)

"""Open bugs: races with the kernel's page cache and RELEASE queue."""

import concurrent.futures
import errno
import mmap
import os
import time
from collections.abc import Callable

import pytest

from applications.contention import repeat_for
from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor, start_script
from applications.test_lost_checkpoints import write_bytes_at
from applications.test_mapped_stores import UnreadablePageError, map_and_append, store_or_fail
from applications.test_mount_shutdown import FILE_COUNT, MNT_FORCE
from support.build import LIBRARY_BUILD_DIRECTORY
from support.cluster import Cluster
from support.kernel import HAS_MAPPING_QUERY
from support.processes import wait_until
from support.users import needs_root

RACE_DURATION = 5
WRITE_FROM_EVICTED_MAPPING = """
import mmap, threading, time
library, client, file = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
assert library.leasefs_connect(None, ctypes.byref(client)) == 0
assert library.leasefs_open(client, b"/file", os.O_RDWR, 0, None, ctypes.byref(file)) == 0
descriptor = os.open(sys.argv[2], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
size = len(mapping)
buffer = (ctypes.c_char * size).from_buffer(mapping)
def evict_pages():
    while True:
        mapping.madvise(mmap.MADV_DONTNEED)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.001)
threading.Thread(target=evict_pages, daemon=True).start()
deadline = time.monotonic() + float(sys.argv[3])
while time.monotonic() < deadline:
    signal.alarm(8)  # Below the lease, whose expiry ends the deadlock.
    assert library.leasefs_pwrite(file, buffer, size, 0) == size
os._exit(0)
"""


def run_concurrently(*calls: tuple[float, Callable[[], object]]) -> None:
    """Each of `calls` is a delay in seconds and a function, and gets its own thread."""
    def run_call(call: tuple[float, Callable[[], object]]) -> None:
        delay, function = call
        time.sleep(delay)
        function()

    with concurrent.futures.ThreadPoolExecutor(len(calls)) as executor:
        list(executor.map(run_call, calls))


@needs_root
def test_files_that_are_closed_just_before_a_forced_unmount_are_saved(cluster: Cluster) -> None:
    """The kernel drops the queued RELEASEs, so some of them may be incomplete."""
    machines = Machines(cluster, 2)
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(
            writer, f"for index in range({FILE_COUNT}): os.write(os.open("
            "f'{sys.argv[1]}{index}', os.O_WRONLY | os.O_CREAT), b'saved')",
            f"os.closerange(descriptor, {2 * FILE_COUNT}); "
            f"libc.umount2({bytes(machines.paths[0])!r}, {MNT_FORCE})")
        machines.mounts[0].process.wait(60)
    cluster.run_command("accept-loss", "-r", "/")
    for index in range(FILE_COUNT):
        os.rename(machines.paths[1] / f"new{index}", machines.paths[1] / "state")
        assert (machines.paths[1] / "state").read_bytes() == b"saved"


@needs_shared_mappings
def test_zero_over_saved_bytes_after_a_write_back_beside_an_extension(cluster: Cluster) -> None:
    roots = Machines(cluster, 2).paths
    for index in repeat_for(RACE_DURATION):
        paths = [root / str(index) for root in roots]
        try:
            with map_and_append(paths) as (descriptor, mapping):
                mapping[:1] = b"s"
                run_concurrently(
                    (0.001, lambda: os.pwrite(descriptor, b"x", 2 * mmap.PAGESIZE)),
                    (0.0001 * (index % 40), lambda: os.pread(descriptor, 1, 0)))
                try:
                    store_or_fail(mapping, 150, b"\0")
                except UnreadablePageError:
                    wait_until(
                        lambda: cluster.run_json_command("stat", f"/{index}")["is_incomplete"],
                        "the file is marked incomplete")
                    raise
                mapping.flush()
        except OSError as error:
            # A reported loss is permitted, unless close() has replaced a failed check with it.
            if error.errno != errno.EIO or isinstance(error.__context__,
                                                      (AssertionError, TimeoutError)):
                raise
        else:
            assert paths[1].read_bytes()[150] == 0


@needs_shared_mappings
def test_local_growth_keeps_a_concurrent_commit_of_another_machine(cluster: Cluster) -> None:
    roots = Machines(cluster, 2).paths
    for index in repeat_for(RACE_DURATION):
        path, other_path = [root / str(index) for root in roots]
        path.write_bytes(b"a" * 100)
        try:
            with (open_descriptor(path) as descriptor, mmap.mmap(descriptor, 0) as mapping,
                  open(os.memfd_create("copy"), "wb", buffering=0) as copy):
                # The page fault inside write() does not hold the interpreter's lock.
                run_concurrently((0, lambda: write_bytes_at(other_path, 100, b"b" * 100)),
                                 (0.0005 * (index % 13), lambda: os.ftruncate(descriptor, 250)),
                                 (0.0005 * (index % 29), lambda: copy.write(mapping)))
                mapping[:1] = b"s"
                mapping.flush()
        except OSError as error:
            if error.errno != errno.EIO:  # A reported loss is permitted.
                raise
        else:
            assert other_path.read_bytes()[100:200] == b"b" * 100


@needs_shared_mappings
@pytest.mark.parametrize("mapped_name", ["other", pytest.param("file", marks=pytest.mark.xfail(
    not HAS_MAPPING_QUERY, raises=AssertionError,
    reason="the page fault waits for a commit that waits for the call"))])
def test_mapped_buffer_may_be_evicted_during_a_library_write(cluster: Cluster,
                                                             mapped_name: str) -> None:
    root = cluster.mount().path
    for name in ("file", "other"):
        (root / name).write_bytes(os.urandom(1 << 20))
    writer = start_script(WRITE_FROM_EVICTED_MAPPING, LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so",
                          root / mapped_name, RACE_DURATION, env=cluster.environment)
    assert writer.wait() == 0

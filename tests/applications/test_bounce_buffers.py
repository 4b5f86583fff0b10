"""Library calls whose buffer maps a file that the client writes, while its pages are evicted."""

import os
from pathlib import Path

import pytest

from applications.system_calls import start_script
from applications.test_open_waits_and_races import RACE_DURATION, WRITE_FROM_EVICTED_MAPPING
from support.build import LIBRARY_BUILD_DIRECTORY
from support.cluster import Cluster
from support.kernel import HAS_MAPPING_QUERY

pytestmark = pytest.mark.skipif(not HAS_MAPPING_QUERY, reason="PROCMAP_QUERY needs Linux 6.11")

WRITE = "assert library.leasefs_pwrite(file, buffer, size, 0) == size"
# The mount's next page read then waits for a commit.
UNCOMMITTED_WRITE = "assert library.leasefs_pwrite(file, b'u', 1, size - 1) == 1; "
CALLS = {
    "append": "assert library.leasefs_append(file, buffer, size, None) == size; "
              "assert os.pread(descriptor, size - 1, size) == mapping[:-1]; "
              "assert library.leasefs_ftruncate(file, size) == 0",
    "other_file": "other = ctypes.c_void_p(); "
                  "assert library.leasefs_open(client, b'/other', os.O_RDWR, 0, None, "
                  "ctypes.byref(other)) == 0; "
                  "assert library.leasefs_pwrite(other, buffer, size, 0) == size; "
                  "assert library.leasefs_close(other) == 0; "
                  "assert open(sys.argv[2][:-4] + 'other', 'rb').read(size - 1) == mapping[:-1]",
    # A private mapping, because the stores into a shared one would conflict with the writes.
    "short_read": "private = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE); "
                  "assert library.leasefs_pread(file, (ctypes.c_char * size).from_buffer(private), "
                  "size, 5000) == size - 5000; content = os.pread(descriptor, size, 0); "
                  "assert private[:] == content[5000:] + content[-5000:]",
}
CALL_UNDER_ADDRESS_SPACE_LIMIT = """
import errno, mmap, resource
library, client, file = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
assert library.leasefs_connect(None, ctypes.byref(client)) == 0
assert library.leasefs_open(client, b"/file", os.O_RDWR, 0, None, ctypes.byref(file)) == 0
mapping = mmap.mmap(os.open(sys.argv[2], os.O_RDWR), 0, mmap.MAP_PRIVATE)
buffer = (ctypes.c_char * len(mapping)).from_buffer(mapping)
assert library.leasefs_pwrite(file, b"u", 1, 0) == 1
mapped_size = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
resource.setrlimit(resource.RLIMIT_AS, (mapped_size + len(mapping) // 2, -1))
result = getattr(library, sys.argv[3])(file, buffer, len(mapping), None)
assert result == -errno.ENOMEM, result
os._exit(library.leasefs_close(file))
"""


def run_calls(cluster: Cluster, root: Path, call_name: str, duration: float) -> None:
    for name in ("file", "other"):
        (root / name).write_bytes(os.urandom(1 << 20))
    prefix, suffix = WRITE_FROM_EVICTED_MAPPING.split(WRITE)
    caller = start_script(prefix + UNCOMMITTED_WRITE + CALLS[call_name] + suffix,
                          LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so", root / "file",
                          duration, env=cluster.environment)
    assert caller.wait() == 0


@pytest.mark.parametrize("call_name", CALLS)
def test_buffer_may_be_evicted_during_a_call(cluster: Cluster, call_name: str) -> None:
    run_calls(cluster, cluster.mount().path, call_name, RACE_DURATION)


@pytest.mark.parametrize("call_name", ["append", "other_file"])
def test_first_commit_needs_no_lock_of_a_waiting_page_fault(
        cluster: Cluster, call_name: str, is_soak: bool) -> None:
    """The library's threads call mmap() mostly during the first commits of a process."""
    if not is_soak:
        pytest.skip("the race needs hundreds of processes; use --soak")
    root = cluster.mount().path
    for _ in range(300):
        run_calls(cluster, root, call_name, 0.1)
        for name in ("file", "other"):
            (root / name).unlink()


@pytest.mark.parametrize("function_name", ["leasefs_pwrite", "leasefs_append", "leasefs_pread"])
def test_failed_allocation_returns_enomem(cluster: Cluster, function_name: str) -> None:
    path = cluster.mount().path / "file"
    file_size = 80 << 20  # Above the address space that a malloc arena reserves.
    path.touch()
    os.truncate(path, file_size)
    caller = start_script(CALL_UNDER_ADDRESS_SPACE_LIMIT,
                          LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so", path, function_name,
                          env=cluster.environment)
    assert caller.wait() == 0
    assert path.stat().st_size == file_size
    with path.open("rb") as file:
        assert file.read(1) == b"u"

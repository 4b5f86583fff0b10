"""At a limit on descriptors or threads, the library returns an error and does not abort."""

import concurrent.futures
import os
import shutil
import subprocess
import sys

import pytest

from support.build import LIBRARY_BUILD_DIRECTORY

# Exits with 0 after a saved write, and with 10 after an error.
SOURCE = """
import contextlib, ctypes, os, resource, sys
library = ctypes.CDLL(sys.argv[1])
limit, free_count = sys.argv[3], int(sys.argv[4])

def limit_descriptors():
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
    with contextlib.suppress(OSError):
        while True:
            os.dup(1)
    os.closerange(256 - free_count, 256)

def check_result(result):
    if result < 0:
        os._exit(10)

if limit == "threads":
    os.setuid(2_000_000_000 + os.getpid())  # A user without other processes.
    resource.setrlimit(resource.RLIMIT_NPROC, (1 + free_count, 1 + free_count))
if limit == "descriptors_before_connect":
    limit_descriptors()
client, file = ctypes.c_void_p(), ctypes.c_void_p()
check_result(library.leasefs_connect(sys.argv[2].encode(), ctypes.byref(client)))
if limit == "descriptors_after_connect":
    limit_descriptors()
check_result(library.leasefs_open(client, b"/shared/%d" % os.getpid(), os.O_RDWR | os.O_CREAT,
                                  0o666, None, ctypes.byref(file)))
check_result(library.leasefs_pwrite(file, b"data", ctypes.c_size_t(4), ctypes.c_uint64(0)))
check_result(library.leasefs_close(file))
os._exit(0)
"""
AMPLE_COUNT = 200


@pytest.mark.parametrize("limit", ["descriptors_before_connect", "descriptors_after_connect",
                                   "threads"])
def test_call_at_a_resource_limit_returns_an_error(cluster, work_directory, limit):
    if limit == "threads" and os.geteuid() != 0:
        pytest.skip("a user id of its own needs root")
    (cluster.mount().path / "shared").mkdir()
    (cluster.mount().path / "shared").chmod(0o777)
    key_path = shutil.copyfile(cluster.directory / "client.key", work_directory / "client.key")

    def run_program(free_count: int) -> int:
        timeout = "60s" if free_count == AMPLE_COUNT else "1s"
        config_path = cluster.write_client_config(key_file=str(key_path), io_threads=2,
                                                  operation_timeout=timeout)
        readable_path = shutil.copyfile(config_path, work_directory / config_path.name)
        return subprocess.run([sys.executable, "-c", SOURCE,
                               LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so", readable_path, limit,
                               str(free_count)], timeout=120).returncode

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        assert set(executor.map(run_program, range(16))) - {0} == {10}
    assert run_program(AMPLE_COUNT) == 0

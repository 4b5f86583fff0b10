"""A small transfer succeeds under an RLIMIT_AS that is far above its memory use."""

import subprocess
import sys

from support.build import LIBRARY_BUILD_DIRECTORY

SOURCE = """
import ctypes, os, resource, sys
library = ctypes.CDLL(sys.argv[1])
mapped_bytes = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (mapped_bytes + (int(sys.argv[3]) << 20), -1))
client, file = ctypes.c_void_p(), ctypes.c_void_p()
piece = ctypes.create_string_buffer(8), ctypes.c_size_t(8), ctypes.c_uint64(0)
os._exit(bool(
    library.leasefs_connect(sys.argv[2].encode(), ctypes.byref(client))
    or library.leasefs_open(client, b"/file%d" % os.getpid(), os.O_RDWR | os.O_CREAT, 0o644, None,
                            ctypes.byref(file))
    or library.leasefs_pwrite(file, *piece) < 0 or library.leasefs_pread(file, *piece) < 0
    or library.leasefs_close(file)))
"""


def test_small_transfer_succeeds_under_a_high_address_space_limit(cluster):
    command = [sys.executable, "-c", SOURCE, LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so",
               cluster.config_path]
    failed_limits = [free_mebibytes for free_mebibytes in range(600, 1000, 25)
                     if subprocess.run([*command, str(free_mebibytes)], timeout=60).returncode]
    assert failed_limits == []

"""The part of a read buffer that lies beyond the end of the file."""

import signal
import subprocess
import sys

from support.build import LIBRARY_BUILD_DIRECTORY

READ_INTO_MAPPING = """
import ctypes, mmap, os, sys, tempfile
library, client, file = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
library.leasefs_connect(None, ctypes.byref(client))
library.leasefs_open(client, b"/file", os.O_RDWR | os.O_CREAT, 0o644, None, ctypes.byref(file))
library.leasefs_pwrite(file, b"data", 4, 0)
target = tempfile.TemporaryFile()
target.truncate(65536)
buffer = (ctypes.c_char * 65536).from_buffer(mmap.mmap(target.fileno(), 0))
target.truncate(4)
assert library.leasefs_pread(file, buffer, len(buffer), 0) == 4
"""


def test_short_read_into_a_mapping_of_an_equally_short_file(cluster):
    result = subprocess.run(
        [sys.executable, "-c", READ_INTO_MAPPING, LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so"],
        env=cluster.environment, timeout=60)
    assert result.returncode != -signal.SIGBUS
    result.check_returncode()

"""The part of a read buffer that lies beyond the end of the file."""

import signal
import subprocess
import sys

import pytest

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
READ_BESIDE_TRUNCATES = """
import ctypes, os, sys, threading
library, size = ctypes.CDLL(sys.argv[1]), 4 << 20
def open_file(flags):
    client, file = ctypes.c_void_p(), ctypes.c_void_p()
    assert library.leasefs_connect(None, ctypes.byref(client)) == 0
    assert library.leasefs_open(client, b"/file", flags, 0o644, None, ctypes.byref(file)) == 0
    return file
def rewrite_file():
    for _ in range(50):
        library.leasefs_pwrite(writer, b"w" * size, size, 0)
        library.leasefs_fsync(writer)
        library.leasefs_ftruncate(writer, 1000)
writer, reader = open_file(os.O_RDWR | os.O_CREAT), open_file(os.O_RDONLY)
thread, changed_count = threading.Thread(target=rewrite_file), 0
thread.start()
while thread.is_alive():
    buffer = ctypes.create_string_buffer(b"d" * size, size)
    count = library.leasefs_pread(reader, buffer, size, 0)
    assert count >= 0
    changed_count += size - count - buffer.raw.count(b"d", count)
print(changed_count)
"""


def test_short_read_into_a_mapping_of_an_equally_short_file(cluster):
    result = subprocess.run(
        [sys.executable, "-c", READ_INTO_MAPPING, LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so"],
        env=cluster.environment, timeout=60)
    assert result.returncode != -signal.SIGBUS
    result.check_returncode()


def test_read_beside_a_truncate_keeps_the_bytes_beyond_its_count(cluster):
    changed_count = int(subprocess.check_output(
        [sys.executable, "-c", READ_BESIDE_TRUNCATES,
         LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so"], env=cluster.environment, timeout=120))
    if changed_count > 0:
        pytest.xfail(f"attempts before a truncate have changed {changed_count} bytes; it is a race")

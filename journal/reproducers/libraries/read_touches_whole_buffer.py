"""`leasefs_pread` of a 100-byte file must leave the rest of its buffer untouched. The first buffer
is shared memory, and the second maps a local file of 100 bytes. In the control, the reading client
has never written."""
import mmap
import os
import resource
import subprocess
import sys
import tempfile

from library_support import (IS_CONTROL, call_library, connect_client, ctypes, open_file,
                             start_cluster, write_bytes)


def read_into_mapping(file, size, flags, descriptor):
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, descriptor, 0)
    print(call_library("pread", file, address, size, 0), "bytes read; peak RSS",
          resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10, "MiB", flush=True)


if "--worker" in sys.argv:
    client = connect_client("")
    if not IS_CONTROL:
        write_bytes(open_file(client, "/other"), b"x", 0)
    file = open_file(client, "/file", os.O_RDONLY)
    read_into_mapping(file, 1 << 30, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS, -1)
    with tempfile.TemporaryFile() as target:
        target.truncate(100)
        read_into_mapping(file, 1 << 20, mmap.MAP_SHARED, target.fileno())
    sys.exit()
with start_cluster() as cluster:
    cluster.start_client().write_file("/file", bytes(100))
    status = subprocess.call([sys.executable, *sys.argv, "--worker"], env=cluster.environment)
print(f"{status=}")
sys.exit(status != 0)

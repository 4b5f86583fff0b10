"""The write-back of a mapping, split by the commit that another machine's read requests."""

import contextlib
import os
import sys

from applications.marks import needs_shared_mappings

SIZE = 2 << 20
STORE_SHORTS = """
import mmap, os, sys
with mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0) as mapping:
    mapping[:] = bytes([1, 0]) * (len(mapping) // 2)
    mapping.flush()
"""


@needs_shared_mappings
def test_stores_are_saved_while_another_machine_reads(cluster):
    root = cluster.mount(config_path=cluster.write_client_config(write_buffer="64KiB")).path
    other_root = cluster.mount().path
    for name in map(str, range(5)):
        with open(other_root / name, "w+b") as file:
            file.truncate(SIZE)
            writer = cluster.start_process([sys.executable, "-c", STORE_SHORTS, root / name], "job")
            with contextlib.suppress(OSError):
                while writer.poll() is None:
                    os.pread(file.fileno(), SIZE, 0)
        assert writer.wait() == 0

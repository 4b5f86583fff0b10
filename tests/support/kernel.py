"""What the running kernel can do. docs/reference/mount-options.md lists what older ones lack."""

import mmap
import os
import re

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
HAS_SHARED_MAPPINGS = KERNEL_VERSION >= (6, 6)  # Of the files of a mount.
HAS_MAPPING_QUERY = KERNEL_VERSION >= (6, 11)  # PROCMAP_QUERY.
# For a test that only reads a mapping.
READ_MAPPING_FLAGS = mmap.MAP_SHARED if HAS_SHARED_MAPPINGS else mmap.MAP_PRIVATE

"""split_write_back_loses_stores.py doubles|shorts [--control]: a program stores an array into a
mapping and calls `msync`. Another machine only reads the file, through a descriptor with O_RDWR.
There is no fault, and settings are the defaults. In the control, that descriptor has O_RDONLY.
--small-buffer makes the split more frequent."""
import array
import contextlib
import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from library_support import IS_CONTROL, ctypes, start_cluster

SIZE, ROUND_COUNT, MS_SYNC = 16 << 20, 8, 4
DATA = (array.array("d", range(SIZE // 8)).tobytes() if sys.argv[1] == "doubles"
        else b"\1\0" * (SIZE // 2))


def save_array(path, other_path):
    with open(path, "w+b") as file, open(other_path, "rb" if IS_CONTROL else "r+b") as reader:
        file.truncate(SIZE)
        with mmap.mmap(file.fileno(), SIZE) as mapping, ThreadPoolExecutor() as pool:
            mapping[:] = DATA
            address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
            # mmap.flush() would hold the GIL.
            result = pool.submit(ctypes.CDLL(None).msync, address, SIZE, MS_SYNC)
            with contextlib.suppress(OSError):
                while not result.done():
                    for offset in range(0, SIZE, 1 << 20):
                        os.pread(reader.fileno(), 4096, offset)
                    time.sleep(0.02)
    assert other_path.read_bytes() == DATA, "the file differs although `close` has succeeded"


failure_count = 0
with start_cluster() as cluster:
    settings = {"write_buffer": "64KiB"} if "--small-buffer" in sys.argv else {}
    root = cluster.mount(config_path=cluster.write_client_config(**settings)).path
    other_root = cluster.mount().path
    for name in map(str, range(ROUND_COUNT)):
        try:
            save_array(root / name, other_root / name)
        except OSError:
            failure_count += cluster.run_json_command("stat", f"/{name}")["is_incomplete"]
        (root / name).unlink()
    print(f"{failure_count} of {ROUND_COUNT} files are incomplete", *[
        line for line in cluster.get_client_log_path("mount0").open() if "write-back" in line][:1])
sys.exit(failure_count > 0)

"""Numbered records, which an interpreter with libleasefs_intercept.so writes."""

import ctypes
import os
from pathlib import Path

from support.interception import is_write_staged, list_shared_ranges

RECORD_SIZE = 1000
MIN_SERIES_LENGTH = 50
MAX_SERIES_LENGTH = 10000


def make_record(index: int) -> bytes:
    return b"%*d" % (RECORD_SIZE, index)


def count_valid_records(path: Path) -> int:
    content = path.read_bytes()
    record_count = len(content) // RECORD_SIZE
    assert content == b"".join(map(make_record, range(record_count)))
    return record_count


class RecordWriter:
    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.record_count = 0

    def write_record(self) -> bool:
        """Returns true if the call has been staged."""
        is_staged = is_write_staged(self.descriptor, make_record(self.record_count),
                                    RECORD_SIZE * self.record_count)
        self.record_count += 1
        return is_staged

    def write_series(self) -> None:
        """Ends with a staged call, so the process has a region."""
        assert any(self.write_record() and index >= MIN_SERIES_LENGTH
                   for index in range(MAX_SERIES_LENGTH))

    def overwrite_shared_memory(self, byte: int | None) -> None:
        """Fills the regions with `byte`, or with random bytes."""
        self.write_series()
        for address, size in list_shared_ranges(os.getpid()) * 20:
            content = os.urandom(size) if byte is None else bytes([byte]) * size
            ctypes.memmove(address, content, size)

    def overwrite_credits(self) -> None:
        """Zeroes the first word of each mapping, and the one that follows a ring."""
        for address, size in list_shared_ranges(os.getpid()):
            ctypes.memset(address, 0, 8)
            ctypes.memset(address + size - 3072, 0, 8)

    def corrupt_head(self) -> None:
        """Has no effect if the authorization has expired meanwhile."""
        self.write_series()
        address, _ = max(list_shared_ranges(os.getpid()), key=lambda pair: pair[1])
        ctypes.c_uint64.from_address(address).value ^= 1 << 23  # The head's highest bit.

"""Imports the harnesses of earlier testers, and defines the format of appended records."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "ledgers"))

from ledger_support import (  # noqa: E402,F401
    IS_CONTROL, MIB, Cluster, Disk, attach_disks, run_check, start_cluster)

CELL_SIZE = 7
RUN_PATTERN = re.compile(rb"(.{7})\1*+|.+", re.DOTALL)


def encode_record(record_id: int, size: int) -> bytes:
    """Repeats one cell, which holds `record_id` and `size`, a multiple of CELL_SIZE."""
    return (record_id.to_bytes(4, "big") + size.to_bytes(3, "big")) * (size // CELL_SIZE)


def decode_runs(data: bytes, offset: int) -> list[list[int]]:
    """Returns [record_id, offset, size] for each run of equal cells. Zeros have record_id 0."""
    return [[int.from_bytes(match[0][:4], "big") if match[1] else -1, offset + match.start(),
             match.end() - match.start()] for match in RUN_PATTERN.finditer(data)]

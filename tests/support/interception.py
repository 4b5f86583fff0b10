"""Runs programs with libleasefs_intercept.so, and shows whether their writes go through it."""

import os
import re
from collections.abc import Mapping
from pathlib import Path

from support.build import LIBRARY_BUILD_DIRECTORY

LIBRARY = LIBRARY_BUILD_DIRECTORY / "lib/libleasefs_intercept.so"


def add_interception(environment: Mapping[str, str]) -> dict[str, str]:
    assert LIBRARY.exists(), f"{LIBRARY} has not been built"
    return {**environment, "LD_PRELOAD": str(LIBRARY)}


def remove_interception(environment: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in environment.items() if name != "LD_PRELOAD"}


def is_intercepted() -> bool:
    return LIBRARY.name in os.environ.get("LD_PRELOAD", "")


def count_write_calls(task: int | str = "thread-self") -> int:
    """Returns the write system calls that a thread or process has made."""
    return int(re.findall(r"syscw: (\d+)", Path(f"/proc/{task}/io").read_text())[0])


def is_write_staged(descriptor: int, data: bytes, offset: int) -> bool:
    """Writes `data`, and returns true if that has taken no write system call."""
    first_count = count_write_calls()
    assert os.pwrite(descriptor, data, offset) == len(data)
    return count_write_calls() == first_count


def list_shared_ranges(process_id: int) -> list[tuple[int, int]]:
    """Returns the addresses and sizes of the regions that a process has mapped."""
    ranges = re.findall(r"(?m)^(\w+)-(\w+) .*memfd:leasefs-staging",
                        Path(f"/proc/{process_id}/maps").read_text())
    return [(int(start, 16), int(end, 16) - int(start, 16)) for start, end in ranges]

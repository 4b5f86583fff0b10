"""Builds small histories, and registers the scenarios."""

import itertools

import pytest

from history.checker import check_history
from history.events import Operation

PATH = "/file"
SECOND = 10**9


class HistoryBuilder:
    """Operations are sequential unless `start` is given."""

    def __init__(self):
        self.operations = []
        self._ids = itertools.count(1)

    def add(self, kind, handle=None, **fields):
        operation_id = next(self._ids)
        fields = {"start": 10 * operation_id, "end": 10 * operation_id + 5, "path": PATH, **fields}
        self.operations.append(Operation(id=operation_id, kind=kind, handle=handle, **fields))
        return operation_id

    def open(self, access, **fields):
        return self.add("open", access=access, **fields)

    def write(self, handle, offset=0, length=8, **fields):
        return self.add("write", handle, offset=offset, length=length, **fields)

    def write_pieces(self, handle, *ranges, **fields):
        write_ids = [next(self._ids) for _ in ranges]
        self.add("writev", handle, ranges=ranges, write_ids=write_ids, **fields)
        return write_ids

    def share_descriptor(self, descriptor):
        """Returns the fields of another thread's calls on `descriptor`."""
        return {"handle": self.open("rw", descriptor=descriptor), "descriptor": descriptor}

    def lose_write(self, offset=0, length=8, interface="mount", **fields):
        handle = self.open("w", interface=interface)
        self.write(handle, offset, length)
        self.add("close", handle, error="[Errno 5] lost", **fields)

    def save(self, offset=0, length=8, kind="write", **fields):
        handle = self.open("w")
        write_id = self.add(kind, handle, offset=offset, length=length, **fields)
        self.add("close", handle)
        return write_id

    def read(self, *cell_ids, handle=None, length=64, **fields):
        runs = [[8 * index, 8 * index + 8, cell_id] for index, cell_id in enumerate(cell_ids)]
        self.add("read", handle or self.open("r"), offset=0, length=length, runs=runs, **fields)

    def rename(self, **fields):
        return self.add("rename", path=None, name="name", length=16, **fields)

    def fetch(self, rename_id, length=16):
        """`rename_id` is None if the name is missing."""
        results = {"runs": [[0, length, rename_id]]} if rename_id else {"is_missing": True}
        self.add("fetch", path=None, name="name", **results)

    def find_broken_rules(self):
        return {rule for rule, _ in check_history(self.operations).violations}


SCENARIOS = []


def violates(rule):
    """The scenario is legal, and violates `rule` if its argument `is_wrong` is true."""
    def register(scenario):
        SCENARIOS.append(pytest.param(scenario, rule, id=scenario.__name__))
    return register

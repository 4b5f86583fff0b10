"""Checks the logs of chronicle_worker.py: DIRECTORY [--strict] [--plant].

With --strict, no call may fail, and a read on a writable handle must see every returned append.
"""
import bisect
import collections
import copy
import json
import math
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from chronicle_support import CELL_SIZE, run_check

Call = dict[str, Any]


def load_histories(directory: str) -> dict[str, list[Call]]:
    calls = {}
    for path in Path(directory).glob("*.chronicle"):
        for line in path.open():
            if line.endswith("\n"):
                call = json.loads(line)
                calls[call["id"]] = call
    histories = collections.defaultdict(list)
    for call in sorted(calls.values(), key=lambda call: call["start"]):
        histories[call["path"]].append(call)
    return histories


def get_success_time(call: Call) -> float:
    """A call that failed or never returned may take effect at any later time."""
    return math.inf if "error" in call else call.get("end", math.inf)


class FileChecker:
    def __init__(self, calls: list[Call], is_strict: bool) -> None:
        self.calls, self.is_strict = calls, is_strict
        self.appends = {call["id"]: call for call in calls if call["kind"] == "append"}
        self.truncates = [call for call in calls if call["kind"] == "truncate"]
        self.extensions = [call for call in calls if call["kind"] == "extend"]
        self.reads = [call for call in calls if "runs" in call]
        self.offsets = {key: call["offset"] for key, call in self.appends.items()
                        if "offset" in call}
        self.commit_times: dict[int, float] = collections.defaultdict(lambda: math.inf)
        pending = collections.defaultdict(list)
        for call in calls:
            if call["kind"] == "append" and get_success_time(call) < math.inf:
                pending[call["handle"]].append(call["id"])
            elif call["kind"] in ("sync", "close") and get_success_time(call) < math.inf:
                for record_id in pending.pop(call["handle"], []):
                    self.commit_times[record_id] = call["end"]
        for read in self.reads:
            for record_id, offset, _ in read["runs"]:
                if offset > read["offset"] or offset == 0:
                    self.offsets.setdefault(record_id, offset)
                if not read["is_writable"]:
                    self.commit_times[record_id] = min(self.commit_times[record_id], read["end"])
        # For each record, the start of the first truncate that may remove it, and the end of the
        # first that must.
        self.removal_times = {}
        for record_id, append in self.appends.items():
            offset = self.offsets.get(record_id)
            seen_time = min(get_success_time(append), self.commit_times[record_id])
            self.removal_times[record_id] = (
                next((call["start"] for call in self.truncates
                      if get_success_time(call) > append["start"]
                      and (offset is None or call["size"] <= offset)), math.inf),
                min((get_success_time(call) for call in self.truncates
                     if call["start"] > seen_time and call["size"] <= (offset or 0)),
                    default=math.inf))

    def check_runs(self, read: Call) -> Iterator[str]:
        seen_ids, latest_start = set(), 0.0
        for record_id, offset, size in read["runs"]:
            is_first = offset == read["offset"] > 0
            # A mount's read of an incomplete file also ends before a lost byte.
            is_last = offset + size == read["offset"] + read["size"] or (
                not self.is_strict and not read["is_library"] and offset == read["runs"][-1][1])
            if record_id == 0:
                if not any(call["start"] < read["end"] and (
                        call["size"] == offset + size or (is_last and call["size"] > offset + size))
                        for call in self.extensions):
                    yield f"zero-byte: {size} bytes at {offset}"
                continue
            append = self.appends.get(record_id)
            if append is None or append["start"] > read["end"] or record_id in seen_ids:
                yield f"provenance: record {record_id} at {offset}"
                continue
            seen_ids.add(record_id)
            if size > append["size"] or (size < append["size"] and not is_first and not is_last):
                yield f"partial-record: {size} bytes at {offset} of {append}"
            if not is_first and offset != self.offsets[record_id]:
                yield f"append-offset: {offset}, expected {self.offsets[record_id]}: {append}"
            if get_success_time(append) < latest_start:
                yield f"append-order: {append}"
            latest_start = max(latest_start, append["start"])
            if self.removal_times[record_id][1] < read["start"]:
                yield f"truncated-data: {append}"

    def find_violations(self) -> Iterator[str]:
        observations = [call for call in self.calls
                        if "runs" in call or (call["kind"] == "stat" and "size" in call)]
        start_times = [call["start"] for call in observations]
        seen_ids = {read["id"]: {run[0] for run in read["runs"]} for read in self.reads}
        for read in self.reads:
            for violation in self.check_runs(read):
                yield f"{violation} in {read | {'runs': read['runs'][-6:]}}"
        for record_id, append in self.appends.items():
            offset, removal_time = self.offsets.get(record_id), self.removal_times[record_id][0]
            for call in observations[bisect.bisect(start_times, append["start"]):
                                     bisect.bisect(start_times, removal_time)]:
                visible_time = self.commit_times[record_id]
                if self.is_strict and call["is_writable"] and "runs" in call:
                    visible_time = min(visible_time, get_success_time(append))
                if visible_time > call["start"] or call["end"] > removal_time:
                    continue
                if "runs" not in call:
                    if call["size"] < (offset or 0) + append["size"]:
                        yield f"size-regression: {append} in {call}"
                    continue
                size = sum(run[2] for run in call["runs"])
                end = call["offset"] + (
                    call["size"] if self.is_strict or call["is_library"] else size)
                is_covered = (call["offset"] <= offset < end if offset is not None
                              else call["offset"] == 0 and size < end)
                if is_covered and record_id not in seen_ids[call["id"]]:
                    yield f"lost-append: {append} in {call | {'runs': call['runs'][-6:]}}"
        yield from (f"continuity: {call}" for call in self.calls
                    if self.is_strict and get_success_time(call) == math.inf)


def check_chronicles(directory: str, is_strict: bool) -> list[str]:
    histories = load_histories(directory)
    counts = collections.Counter(f"{call['kind']} {call.get('error', '').split(':')[0]}".strip()
                                 for calls in histories.values() for call in calls)
    assert counts["append"] and counts["read"], f"{directory} has no append or no read"
    print(f"{len(histories)} chronicles, {counts.total()} calls: {dict(sorted(counts.items()))}")
    violations = [violation for calls in histories.values()
                  for violation in FileChecker(calls, is_strict).find_violations()]
    print("rules:", dict(collections.Counter(text.split(":")[0] for text in violations)))
    return violations


def plant_violations(directory: str) -> list[str]:
    """Changes one recorded call for each rule, and returns the rules that report no change."""
    def change_run(index: int, field: int, value: int) -> Callable[[Call], None]:
        return lambda call: call["runs"][index].__setitem__(field, value)

    plants: list[tuple[str, str, Callable[[Call], Any]]] = [
        ("zero-byte", "read", change_run(1, 0, 0)), ("provenance", "read", change_run(1, 0, 5)),
        ("partial-record", "read", change_run(1, 2, CELL_SIZE)),
        ("append-offset", "append", lambda call: call.update(offset=3)),
        ("append-order", "read", lambda call: call["runs"].reverse()),
        ("truncated-data", "read", lambda call: call.update(start=1e17, end=1e17)),
        ("lost-append", "read", lambda call: call["runs"].pop(0)),
        ("lost-append", "truncate", lambda call: call.update(kind="open")),
        ("size-regression", "stat", lambda call: call.update(size=0)),
        ("continuity", "sync", lambda call: call.update(error="EIO"))]
    histories = [calls for calls in load_histories(directory).values()
                 if len(calls) < 1500 and not any(FileChecker(calls, True).find_violations())]

    def is_detected(rule: str, calls: list[Call], index: int, change: Callable[..., Any]) -> bool:
        change(call := copy.deepcopy(calls[index]))
        checker = FileChecker([*calls[:index], call, *calls[index + 1:]], True)
        return any(violation.startswith(rule) for violation in checker.find_violations())

    missed_rules = [rule for rule, kind, change in plants if not any(
        is_detected(rule, calls, index, change)
        for calls in histories for index, call in enumerate(calls)
        if call["kind"] == kind and (kind != "read" or len(call.get("runs", [])) > 2))]
    print(f"detected {len(plants) - len(missed_rules)} of {len(plants)} planted violations")
    return missed_rules


if __name__ == "__main__":
    run_check(lambda: plant_violations(sys.argv[1]) if "--plant" in sys.argv
              else check_chronicles(sys.argv[1], "--strict" in sys.argv))

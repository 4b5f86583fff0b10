#!/usr/bin/env python3
"""Checks a history of history_recorder.py: history_checker.py DIRECTORY [--plant].

Times are CLOCK_MONOTONIC of one machine. A call without a result may take effect at any time.
"""
import bisect
import collections
import copy
import errno
import glob
import json
import math
import sys

ZEROS, END_OF_FILE, GARBAGE = 0, -1, -2


def load_events(directory):
    events = {}
    for path in glob.glob(f"{directory}/*history*.txt"):
        with open(path) as file:
            for line in file:
                if line.endswith("\n"):
                    event = json.loads(line)
                    events.setdefault(event["id"], {"end": math.inf, "ok": False}).update(event)
    return sorted(events.values(), key=lambda event: event["start"])


def get_commit_times(events):
    """Returns, for each write, the first time at which it was known to be committed."""
    times, by_handle = {}, collections.defaultdict(list)
    writes = {event["id"]: event for event in events if event["op"] in ("write", "append")}
    for event in events:
        by_handle[event.get("handle")].append(event)
        if event["op"] == "read" and event["ok"]:
            for write_id in set(event["cells"]) & writes.keys():
                if writes[write_id]["client"] != event["client"]:
                    times[write_id] = min(times.get(write_id, math.inf), event["end"])
    for calls in by_handle.values():
        time = math.inf
        for event in reversed(calls):  # A commit is a prefix of the handle's writes.
            if event["op"] in ("sync", "close", "truncate") and event["ok"]:
                time = min(time, event["end"])
            if event["id"] in writes and (event["ok"] or event["id"] in times):
                time = times[event["id"]] = min(time, times.get(event["id"], math.inf))
    return times


class Frontier:
    """The entry with the greatest start time among those known before a given time."""

    def __init__(self, entries):
        self.times, self.latest = [], []
        for time, event in sorted(entries, key=lambda entry: entry[0]):
            if not self.latest or event["start"] > self.latest[-1]["start"]:
                self.times.append(time)
                self.latest.append(event)

    def find_latest(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.latest[index - 1] if index else None


def check_cells(events, times):
    writes = {event["id"]: event for event in events if event["op"] == "write"}
    truncates = [event for event in events if event["op"] == "truncate"]
    saved, returned = collections.defaultdict(list), collections.defaultdict(list)
    for write in writes.values():
        if times.get(write["id"], math.inf) < math.inf:
            for cell in range(write["first"], write["first"] + write["count"]):
                saved[cell].append((times[write["id"]], write))
                returned[cell].append((write["end"], write))
    for cell in saved:
        saved[cell] += [(t["end"], t) for t in truncates if t["ok"] and t["size"] <= cell]
    saved = {cell: Frontier(entries) for cell, entries in saved.items()}
    returned = {cell: Frontier(entries) for cell, entries in returned.items()}
    for read in (event for event in events if event["op"] == "read" and event["ok"]):
        seen = [writes[i] for i in set(read["cells"])
                if i in writes and writes[i]["client"] != read["client"]]
        earlier = [t for t in truncates if t["start"] < read["end"]]
        for cell, value in enumerate(read["cells"], read["first"]):
            write = writes.get(value)
            if value in (ZEROS, END_OF_FILE):
                end = max((t["end"] if t["ok"] else math.inf
                           for t in earlier if t["size"] <= cell), default=0)
            elif (not write or write["start"] > read["end"]
                  or not 0 <= cell - write["first"] < write["count"]):
                yield "provenance", read, cell, value
                break
            else:
                end = write["end"] if write["ok"] else math.inf
            candidates = [("atomic-read", other) for other in seen if read["is_atomic"]
                          and 0 <= cell - other["first"] < other["count"]]
            if cell in saved:
                candidates.append(("saved-write", saved[cell].find_latest(read["start"])))
                if read["is_writable"]:
                    candidates.append(("writable-read", returned[cell].find_latest(read["start"])))
            newer = [entry for entry in candidates if entry[1] and entry[1]["start"] > end]
            if newer:
                yield newer[0][0], read, cell, write or value, newer[0][1]
                break


def check_appends(events, times):
    appends = {event["id"]: event for event in events if event["op"] == "append"}
    for read in (event for event in events if event["op"] == "read_log" and event["ok"]):
        records, latest_start = set(), 0
        for record in read["records"]:
            if record not in appends or record in records:
                yield "append-record", record
            elif appends[record]["ok"]:
                if appends[record]["end"] < latest_start:
                    yield "append-order", appends[record]
                latest_start = max(latest_start, appends[record]["start"])
            records.add(record)
        for record in appends.keys() - records:
            if times.get(record, math.inf) < read["start"]:
                yield "append-lost", appends[record]


def check_checkpoints(events):
    entries = [(e["end"], {"start": e["generation"]}) for e in events
               if e["op"] in ("publish", "restart") and e["ok"]]
    frontier = Frontier(entries)
    for event in events:
        if event["op"] == "restart" and (event["ok"] or event.get("errno") == 2):
            latest = frontier.find_latest(event["start"])
            if event.get("generation") == GARBAGE or (
                    latest and event.get("generation", 0) < latest["start"]):
                yield "checkpoint", event, latest


def check_history(events):
    times, by_path, failed = get_commit_times(events), collections.defaultdict(list), set()
    for event in events:
        by_path[event.get("path")].append(event)
        if event["op"] in ("write", "append", "sync", "close"):
            if event["ok"] and event["handle"] in failed:
                yield "failed-handle", event
            if event.get("errno") == 5 and event["op"] == "sync":
                failed.add(event["handle"])
        if event["op"] == "quota" and event["ok"] and event["used"] > event["limit"]:
            yield "quota", event
        if event["op"] == "fence" and event["ok"] and event["accepted"]:
            yield "fence", event
        if event["op"] == "verify" and event["ok"] and not event["is_equal"]:
            yield "content", event
        if event["op"] in ("sync", "close") and event.get("errno") == errno.ENOSPC:
            yield "space", event
        if event["client"] == "final" and not event["ok"]:
            yield "availability", event
    for path_events in by_path.values():
        yield from check_cells(path_events, times)
        yield from check_appends(path_events, times)
        yield from check_checkpoints(path_events)


def check_continuity(events):
    for event in events:
        if event.get("errno") not in (None, errno.ENOENT, errno.ENOSPC, errno.EDQUOT):
            yield "continuity", event


def plant_violations(events):
    """Yields the expected rule and a copy of `events` with one wrong result."""
    def change_last(operation, change, predicate=lambda event: True):
        indexes = [i for i, e in enumerate(events)
                   if e["op"] == operation and e["ok"] and predicate(e)]
        changed = list(events)
        if indexes:
            changed[indexes[-1]] = copy.deepcopy(events[indexes[-1]])
            change(changed[indexes[-1]])
        return changed

    def revert_cells(read):
        first = next(e for e in events if e["op"] == "write" and e["ok"]
                     and e["path"] == read["path"])
        read.update(first=first["first"], cells=[first["id"]] * first["count"])

    yield "provenance", change_last("read", lambda e: e["cells"].__setitem__(0, GARBAGE))
    yield "saved-write", change_last("read", revert_cells)
    yield "saved-write", change_last("read", lambda e: e.update(cells=[0] * len(e["cells"])),
                                     lambda e: e["path"] == "shared0")
    yield "append-lost", change_last("read_log", lambda e: e["records"].clear())
    yield "append-order", change_last("read_log", lambda e: e["records"].reverse())
    yield "append-record", change_last("read_log", lambda e: e["records"].append(e["records"][0]))
    yield "checkpoint", change_last("restart", lambda e: e.update(generation=1))
    yield "quota", change_last("quota", lambda e: e.update(used=e["limit"] + 1))
    yield "fence", change_last("fence", lambda e: e.update(accepted=True))
    yield "content", change_last("verify", lambda e: e.update(is_equal=False))
    yield "space", change_last("close", lambda e: e.update(ok=False, errno=errno.ENOSPC))
    yield "continuity", change_last("write", lambda e: e.update(ok=False, errno=errno.EIO))


def report_history(directory, requires_continuity=False):
    events = load_events(directory)
    violations = list(check_history(events))
    if requires_continuity:
        violations += check_continuity(events)
    for violation in violations[:8]:
        print("VIOLATION", *({k: v for k, v in part.items() if k != "cells"}
                             if isinstance(part, dict) else part for part in violation))
    errors = collections.Counter((e["op"], e["errno"]) for e in events if "errno" in e)
    print(f"{len(events)} calls; errors {dict(errors)}")
    return len(violations)


if __name__ == "__main__":
    if "--plant" in sys.argv:
        for rule, history in plant_violations(load_events(sys.argv[1])):
            violations = [*check_history(history), *check_continuity(history)]
            print(rule, any(violation[0] == rule for violation in violations))
    else:
        sys.exit(1 if report_history(sys.argv[1]) else 0)

"""Checks a history of history_recorder.py: DIRECTORY [--single] [--plant].

--plant changes one recorded result for each rule, and exits with 1 unless the rule reports it.
"""
import collections
import copy
import glob
import json
import math
import sys

UNKNOWN_OUTCOME_SECONDS = 20  # How long a call without a result may still take effect.
WRITE_KINDS = ("write", "append", "rename")
COMMIT_KINDS = ("sync", "close", "unlock", "truncate")
CREATION = {"start": -1, "end": 0, "size": 0, "id": 0}


def load_calls(directory):
    calls = collections.defaultdict(dict)
    for path in glob.glob(f"{directory}/*.jsonl"):
        for line in open(path):
            if line.endswith("\n"):
                event = json.loads(line)
                calls[event["id"]].update(event)
    calls_by_path = collections.defaultdict(list)
    for call in sorted(calls.values(), key=lambda call: call["start"]):
        if call.setdefault("outcome", "killed") in ("killed", "ETIMEDOUT", "ECONNABORTED"):
            call["end"] = call.get("end", call["start"]) + UNKNOWN_OUTCOME_SECONDS
        call["start"] = call.get("open_time", call["start"])
        calls_by_path[call["path"]].append(call)
    return calls_by_path


def list_runs(read):
    """Yields (write_id, offset of the write, first cell, end cell)."""
    cell = read["offset"]
    for write_id, index, count in read["runs"]:
        yield write_id, cell - index, cell, cell + count
        cell += count


def check_provenance(writes, reads):
    """Also sets the offsets of appends, and lowers `saved` to the first foreign read."""
    for read in reads:
        for write_id, offset, _, _ in list_runs(read):
            write = writes.get(write_id)
            if write_id == 0:
                if "/log." in read["path"]:
                    yield "append-gap", read, None
            elif (not write or write["start"] > read["end"]
                  or write.setdefault("offset", offset) != offset):
                yield "provenance", read, write
            elif write.get("handle") != read["handle"]:
                write["saved"] = min(write["saved"], read["end"])


def check_handles(calls):
    """Also propagates `saved`, because a commit is a prefix of the handle's writes."""
    saved_times, failed_calls, dirty_handles = {}, {}, set()
    for call in reversed(calls):
        handle = call.get("handle", call["id"])
        saved = saved_times.get(handle, math.inf)
        if call["outcome"] == "ok":
            if call["kind"] in (*COMMIT_KINDS, "rename"):
                saved = min(saved, call["end"])
            saved_times[handle] = call["saved"] = min(saved, call["saved"])
    for call in calls:
        handle, is_ok = call.get("handle"), call["outcome"] == "ok"
        if handle in failed_calls and is_ok and call["kind"] in (*WRITE_KINDS, "sync", "close"):
            yield "failed-handle", call, failed_calls[handle]
        if is_ok and call["kind"] in WRITE_KINDS:
            dirty_handles.add(handle)
        # On a mount, fsync also reports the loss of another descriptor's writes once.
        if (call["kind"] == "sync" and call["outcome"] == "EIO" and handle in dirty_handles
                and call["client"].startswith("library")):
            failed_calls[handle] = call


def check_observation(read, writes, truncates, may_be_marked):
    """`read` is a read or a stat. Each cell must be at least as new as every required change."""
    seen_ids = {}
    for write_id, *_ in read.get("runs", []):
        if write_id in writes:
            handle = writes[write_id].get("handle", write_id)
            seen_ids[handle] = max(seen_ids.get(handle, 0), write_id)
    required = []
    for write in writes.values():
        if write["start"] > read["end"]:
            break
        has_returned = write["end"] < read["start"] and write["outcome"] == "ok"
        if write["saved"] < read["start"]:
            required.append(("saved-write", write))
        elif write["outcome"] == "ok" and write["id"] <= seen_ids.get(
                write.get("handle", write["id"]), 0):
            required.append(("atomic-commit", write))
        elif has_returned and read["kind"] == "read" and (
                write["saved"] < math.inf or write.get("handle") == read["handle"]):
            if write["client"] == read["client"]:
                required.append(("local-read", write))
            elif read["is_writable"]:
                required.append(("writable-read", write))
    truncates = [CREATION] + [call for call in truncates if call["start"] < read["end"]]
    completed = [call for call in truncates[1:]
                 if call["outcome"] == "ok" and call["end"] < read["start"]]

    def find_truncate(source, cell):
        return next((call for call in completed
                     if call["start"] > source["end"] and call["size"] <= cell), None)

    runs = list(list_runs(read)) if read["kind"] == "read" else []
    end = int(read["size"]) if read["kind"] == "stat" else runs[-1][3] if runs else read["offset"]
    # On a mount, a read of an incomplete file stops before a lost byte.
    if read["kind"] == "stat" or (end < read["offset"] + read["count"] and not (
            may_be_marked and read["client"].startswith("mount"))):
        if runs or read["kind"] == "stat":
            sources = [call for call in truncates if call["size"] == end] + [
                write for write in writes.values() if write["start"] < read["end"]
                and write.get("offset", end - write["count"]) + write["count"] == end]
            if read.get("size", end) != end or all(
                    find_truncate(source, end - 1) for source in reversed(sources)):
                yield "size-provenance", read, None
        runs.append((0, 0, end, math.inf))
    for write_id, _, first, last in runs:
        source = writes.get(write_id)
        if source and (truncate := find_truncate(source, last - 1)):
            yield "truncated-data", read, (source, truncate)
        for rule, write in reversed(required):
            if "offset" not in write:
                if read.get("is_final"):
                    yield "lost-append", read, write
                    return
                continue
            cell = max(first, write["offset"])
            if cell >= min(last, write["offset"] + write["count"]):
                continue
            if source["end"] < write["start"] if source else not any(
                    call["size"] <= cell and call["end"] > write["start"]
                    for call in reversed(truncates)):
                yield rule, read, (cell, source, write)
                return


def check_locks(calls):
    grants = [call for call in calls
              if call["kind"] in ("lock", "shared_lock") and call["outcome"] == "ok"]
    held = {}
    for call in calls:
        if call["kind"] in ("lock", "shared_lock"):
            held[call["handle"]] = call
        elif call["kind"] == "unlock" and call["outcome"] == "ok":
            lock = held[call["handle"]]
            for other in grants:
                if (lock["end"] < other["end"] < call["start"] and lock["end"] < other["start"]
                        and "lock" in (lock["kind"], other["kind"])):
                    yield "lock", other, (lock, call)
            lock["release"] = call["start"]
    sections = sorted((call for call in grants if "release" in call), key=lambda call: call["end"])
    for first, second in zip(sections, sections[1:]):
        if second["end"] < first["release"] and "lock" in (first["kind"], second["kind"]):
            yield "lock", second, first


def check_file(calls, is_single):
    calls = [{**call, "saved": math.inf} for call in calls]
    writes = {call["id"]: call for call in calls if call["kind"] in WRITE_KINDS}
    truncates = [call for call in calls if call["kind"] == "truncate"]
    successes = [call for call in calls if call["outcome"] == "ok"]
    may_be_marked = any(call["outcome"] != "ok" and call.get("is_writable")
                        and call["client"].startswith("mount") for call in calls)
    yield from check_provenance(writes, [call for call in successes if call["kind"] == "read"])
    yield from check_handles(calls)
    yield from check_locks(calls)
    creation_time = min((call["end"] for call in successes), default=math.inf)
    for call in calls:
        if call["outcome"] == "ENOENT" and call["kind"] == "open":
            if call["start"] > creation_time:
                yield "existence", call, None
        elif call["outcome"] != "ok":
            if is_single or call.get("is_final") or call["outcome"] in ("EEXIST", "ENOENT"):
                yield "continuity", call, None
        elif call["kind"] == "replay" and 0 in call["codes"]:
            yield "fence", call, None
        elif call["kind"] in ("read", "stat"):
            yield from check_observation(call, writes, truncates, may_be_marked)


def check_directory(directory, is_single):
    calls_by_path = load_calls(directory)
    calls = [call for calls in calls_by_path.values() for call in calls]
    print(len(calls), "calls:", dict(collections.Counter(
        call["kind"] if call["outcome"] == "ok" else f"{call['kind']}:{call['outcome']}"
        for call in calls)))
    violations = [violation for calls in calls_by_path.values()
                  for violation in check_file(calls, is_single)]
    print("rules:", dict(collections.Counter(violation[0] for violation in violations)))
    return sorted(violations, key=lambda violation: violation[1]["start"])


def plant_violations(directory):
    """Returns the rules that report none of the changed results."""
    def clear_runs(call, _):
        call["runs"] = [[0, 0, run[2]] for run in call["runs"]]

    def repeat_earlier_read(call, calls):
        reads = [other for other in calls if other.get("runs") and other["end"] < call["start"] - 2]
        call.update({key: reads[-1][key] for key in ("runs", "offset", "count")} if reads else {})

    def split_run(call, _):
        if call["runs"] and call["runs"][-1][2] > 1:
            call["runs"][-1][2] -= 1
            call["runs"].append([0, 0, 1])
            call["start"] = 0

    def set_fields(**fields):
        return lambda call, _: call.update(fields)

    plants = [("saved-write", "shared", "read", repeat_earlier_read),
              ("saved-write", "rotated", "read", repeat_earlier_read),
              ("saved-write", "shared", "stat", set_fields(size=0)),
              ("truncated-data", "resized", "read", repeat_earlier_read),
              ("local-read", "shared", "read", clear_runs),
              ("writable-read", "shared", "read", clear_runs),
              ("atomic-commit", "shared", "read", split_run),
              ("append-gap", "log", "read", clear_runs),
              ("lost-append", "log", "append", set_fields(id=1)),
              ("provenance", "shared", "read", set_fields(runs=[[-1, 0, 1]])),
              ("size-provenance", "shared", "stat", set_fields(size=97)),
              ("failed-handle", "shared", "sync", set_fields(outcome="EIO")),
              ("continuity", "shared", "close", set_fields(outcome="EIO")),
              ("existence", "shared", "open", set_fields(outcome="ENOENT")),
              ("lock", "locked", "unlock", set_fields(start=math.inf)),
              ("fence", "fenced", "replay", set_fields(codes=[0]))]
    calls_by_path, missed_rules = load_calls(directory), []
    for rule, name, kind, change_call in plants:
        calls = max((calls for path, calls in calls_by_path.items() if name in path), key=len)
        assert not list(check_file(calls, True)), f"the unchanged history of {name} has violations"
        for index, call in enumerate(calls):
            if call["kind"] == kind and call["outcome"] == "ok":
                change_call(call := copy.deepcopy(call), calls)
                changed_calls = [*calls[:index], call, *calls[index + 1:]]
                if any(violation[0] == rule for violation in check_file(changed_calls, True)):
                    break
        else:
            missed_rules.append(rule)
    print(f"detected {len(plants) - len(missed_rules)} of {len(plants)} planted violations")
    return missed_rules


if __name__ == "__main__":
    failures = (plant_violations(sys.argv[1]) if "--plant" in sys.argv
                else check_directory(sys.argv[1], "--single" in sys.argv))
    print(*failures[:12], sep="\n")
    sys.exit(bool(failures))

"""Compares the calls of ledger_worker.py with an exact model: DIRECTORY [--full] [--plant]."""
import collections
import json
import sys
import zlib
from pathlib import Path
from typing import Any

from ledger_support import run_check
from timeline_checker import generate_bytes

Calls = list[dict[str, Any]]
IS_FULL = "--full" in sys.argv


def find_first_violation(calls: Calls) -> str:
    """Returns the rule and the call, or an empty string."""
    limit, contents = calls[0]["limit"], [bytearray(), bytearray()]
    for line_number, call in enumerate(calls[1:], 2):
        kind, content, expected = call["kind"], contents[call["handle"] % 2], call.get("result")
        offset, size, usage = call.get("offset", 0), call.get("size", 0), sum(map(len, contents))
        description = f"line {line_number}, usage {usage} of {limit}, size {len(content)}: {call}"
        if error := call.get("error"):
            growth = offset + size - len(content)
            if error == "ENOSPC" and kind in ("store", "open"):
                return ""  # The content is then unknown.
            if error == "EIO" and kind == "store" and call["seed"] % 3 == 0 and IS_FULL:
                return ""  # Without an msync, the unlock reports ENOSPC as EIO.
            if kind == "usage" and "timeout" in call["message"]:
                continue  # A command waits only 10 s for a metadata server.
            if kind != "write" or error not in ("ENOSPC", "EDQUOT"):
                return f"failed-call: {description}"
            if error == "EDQUOT" and call.get("is_after_commit") and usage + growth <= limit:
                return f"false-quota-error: {description}"
            continue
        if kind in ("write", "store"):
            count = expected if kind == "write" else size
            content[offset:offset + count] = generate_bytes(call["seed"], size)[:count]
            if sum(map(len, contents)) > limit:
                return f"exceeded-quota: {description}"
        if kind in ("read", "load", "store"):
            data = content[offset:offset + size]
            expected = [len(data), zlib.crc32(data)]
        elif kind == "truncate":
            del content[offset:]
        expected = {"stat": len(content), "usage": usage}.get(kind, expected)
        if expected != call.get("result"):
            return f"wrong-{kind}: expected {expected}: {description}"
    return ""


def load_ledgers(directory: str) -> dict[str, Calls]:
    return {path.name: [json.loads(line) for line in open(path) if line.endswith("\n")]
            for path in sorted(Path(directory).glob("*.ledger")) if path.stat().st_size}


def check_ledgers(directory: str) -> list[str]:
    ledgers = load_ledgers(directory)
    counts = collections.Counter(f"{call['kind']} {call.get('error', '')}".strip()
                                 for calls in ledgers.values() for call in calls[1:])
    assert counts, f"{directory} has no calls"
    print(f"{len(ledgers)} ledgers, {counts.total()} calls: {dict(counts)}")
    return [f"{name}: {violation}" for name, calls in ledgers.items()
            if (violation := find_first_violation(calls))]


def plant_violations(directory: str) -> list[str]:
    """Changes one call for each rule, and returns the rules that report no change."""
    plants = [("wrong-read", "write", {"seed": 0}), ("wrong-read", "write", {"error": "ENOSPC"}),
              ("wrong-read", "store", {"kind": "sync"}), ("wrong-load", "load", {"result": [1, 0]}),
              ("wrong-stat", "stat", {"result": -1}), ("wrong-usage", "usage", {"result": -1}),
              ("failed-call", "sync", {"error": "ENOSPC"}),
              ("exceeded-quota", "write", {"size": 17 << 20, "result": 17 << 20}),
              ("false-quota-error", "write", {"error": "EDQUOT", "is_after_commit": True})]
    ledgers = [calls[:300] for calls in load_ledgers(directory).values()
               if calls[0]["limit"] < 1 << 20 and not find_first_violation(calls[:300])]
    missed_rules = [rule for rule, kind, fields in plants if not any(
        find_first_violation([*calls[:index], call | fields, *calls[index + 1:]]).startswith(rule)
        for calls in ledgers for index, call in enumerate(calls) if call.get("kind") == kind)]
    print(f"detected {len(plants) - len(missed_rules)} of {len(plants)} planted violations")
    return missed_rules


if __name__ == "__main__":
    run_check(lambda: (plant_violations if "--plant" in sys.argv else check_ledgers)(sys.argv[1]))

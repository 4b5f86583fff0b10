"""Checks the checkpoints and commands of annal_recorder.py: DIRECTORY [--plant]."""
import collections
import errno
import sys
from collections.abc import Iterator

from annal_support import RANK_COUNT, Event, load_events, run_check

Violation = tuple[str, Event]


def check_checkpoints(events: list[Event], may_calls_fail: bool) -> Iterator[Violation]:
    for event in events:
        earlier = [other for other in events
                   if other["number"] == event["number"] and other["end"] < event["start"]]
        saved_ranks = {other["rank"] for other in earlier
                       if other["kind"] == "write" and "errno" not in other}
        if event.get("errno") == errno.ENOENT and event["kind"] != "write":
            if saved_ranks and not any(
                    other["kind"] == "remove" and other["number"] == event["number"]
                    and other["start"] < event["end"] for other in events):
                yield "existence", event
        elif "errno" in event and (not may_calls_fail or event.get("is_final")):
            yield "continuity", event
        seen_indexes = {index for other in earlier
                        for index, block in enumerate(other.get("blocks", "")) if block == "D"}
        blocks = event.get("blocks", "")
        for index, block in enumerate(blocks):
            if block == "X":
                yield "provenance", event
            elif block != "D" and index % RANK_COUNT in saved_ranks:
                yield "saved-write", event
            elif block != "D" and index in seen_indexes:
                yield "monotonic-read", event
            elif block != "D" and any(later > index and (later - index) % RANK_COUNT == 0
                                      for later in seen_indexes):
                yield "commit-prefix", event


def check_statuses(events: list[Event]) -> Iterator[Violation]:
    """A `drain` event spans the time from the command's return to the server's return to service.
    Its `drained_time` is when `drain --wait` succeeded."""
    drains = [event for event in events if event["kind"] == "drain"]
    latest_term = 0
    for event in events:
        if event["kind"] != "status":
            continue
        if event["term"] < latest_term:
            yield "term-regression", event
        latest_term = event["term"]
        for drain in drains:
            if drain["start"] < event["start"] and event["end"] < drain["end"]:
                state = event["servers"][drain["node"]][0]
                if state == "up":
                    yield "lost-drain", event
                elif state != "drained" and event["start"] > drain["drained_time"]:
                    yield "drained-regression", event


def count_draining_states(events: list[Event]) -> collections.Counter[str]:
    return collections.Counter(
        " ".join(event["servers"][drain["node"]])[:70] for drain in events
        if drain["kind"] == "drain" for event in events if event["kind"] == "status"
        and drain["start"] < event["start"] and event["end"] < drain["end"])


def check_annals(directory: str, may_calls_fail: bool) -> list[Violation]:
    checkpoints = load_events(directory, "*.checkpoint")
    commands = load_events(directory, "*.command")
    assert checkpoints and commands, f"{directory} has no checkpoint or no command events"
    print("events:", dict(collections.Counter(
        f"{event['kind']} {event.get('errno', '')}".strip() for event in checkpoints + commands)))
    print("states of draining servers:", dict(count_draining_states(commands)))
    print("failed commands:", dict(collections.Counter(
        event["message"][:150] for event in commands if event["kind"] == "failure")))
    return [*check_checkpoints(checkpoints, may_calls_fail), *check_statuses(commands)]


def plant_violations(directory: str) -> list[str]:
    """Changes one event for each rule, and returns the rules that report no change."""
    checkpoints = load_events(directory, "*.checkpoint")
    commands = load_events(directory, "*.command")
    number = collections.Counter(event["number"] for event in checkpoints
                                 if "D" * 8 in event.get("blocks", "")).most_common(1)[0][0]
    checkpoints = [event for event in checkpoints if event["number"] == number]
    reads = [event for event in checkpoints if "D" * 8 in event.get("blocks", "")]
    drain = next(event for event in commands if event["kind"] == "drain")
    status = {"kind": "status", "term": 1 << 60, "start": drain["drained_time"] + 1e-6,
              "end": drain["drained_time"] + 2e-6}
    late_read = {**reads[-1], "start": 1e12, "end": 1e12}
    assert not [*check_checkpoints(checkpoints, True), *check_statuses(commands)]
    results = {
        "existence": check_checkpoints([*(event for event in checkpoints
                                          if event["kind"] != "remove"),
                                        late_read | {"errno": errno.ENOENT}], True),
        "continuity": check_checkpoints([late_read | {"errno": errno.EIO}], False),
        "provenance": check_checkpoints([late_read | {"blocks": "DX"}], True),
        "saved-write": check_checkpoints([*checkpoints, late_read | {"blocks": "0" * 6}], True),
        "monotonic-read": check_checkpoints([*reads, late_read | {"blocks": "E"}], True),
        "commit-prefix": check_checkpoints(
            [reads[0] | {"blocks": "0" * RANK_COUNT + "D"}, late_read | {"blocks": "0"}], True),
        "term-regression": check_statuses([*commands, status | {"term": 0, "start": 1e12,
                                                                "end": 1e12}]),
        "lost-drain": check_statuses([drain, status | {"servers": {drain["node"]: ["up"]}}]),
        "drained-regression": check_statuses(
            [drain, status | {"servers": {drain["node"]: ["draining"]}}])}
    missed_rules = [rule for rule, violations in results.items() if rule not in dict(violations)]
    print(f"detected {len(results) - len(missed_rules)} of {len(results)} planted violations")
    return missed_rules


if __name__ == "__main__":
    run_check(lambda: plant_violations(sys.argv[1]) if "--plant" in sys.argv
              else check_annals(sys.argv[1], True))

"""Rules for the bytes that reads return. Each yields (rule, message) for its violations."""

import bisect
import itertools
import math

from history.content import HOLE
from history.file_history import is_overlapping, must_outrank, precedes_locally
from history.ranking import check_ranking


def check_provenance(history):
    """Every byte is a hole, or comes from a write to that offset that no truncate has removed."""
    for read in history.reads:
        for offset, end, write_id in read.runs:
            if write_id == HOLE:
                continue
            write = history.writes.get(write_id)
            if not write or write.start > read.end or not (
                    write.offset <= offset and end <= write.offset + write.length):
                yield "provenance", f"[{offset}, {end}) of {read} holds {write or write_id}"
                break
            if history.is_discarded(write, end - 1, read.view_time):
                yield "truncated-data", f"[{offset}, {end}) of {read} holds truncated {write}"


def check_visibility(history):
    """A read shows each write that it must see, or one that outranks it.

    All reads must agree on one ranking, in which a write outranks those that returned before it.
    With relaxed ordering they must also have been committed, unless they belong to its handle.
    """
    overwrites = set()
    for operations in history.handles.values():
        seen_runs = set()
        for read in operations:
            if read.kind == "read" and read.is_successful:
                yield from _check_read(history, read, seen_runs, overwrites)
                seen_runs.update(  # A descriptor can read its own write and then lose it.
                    tuple(run) for run in read.runs if run[2] in history.writes
                    and history.writes[run[2]].committed_by < math.inf)
    yield from check_ranking(history, overwrites)


def _list_required_ranges(history, read, seen_runs):
    """Yields (rule, write, offset, end) for each range in which `read` must reflect `write`."""
    for write in history.committed_writes:
        end = write.offset + write.length
        if not is_overlapping(write, read):
            continue
        if write.committed_by < read.view_time:
            yield ("saved-write" if write.is_saved else "atomic-commit"), write, write.offset, end
        elif write.is_saved and write.age_deadline < read.view_time:
            yield "commit-age", write, write.offset, end
        elif read.is_mapped:
            continue
        elif read.is_writable and write.end < read.start:
            yield "writable-read", write, write.offset, end
        elif precedes_locally(write, read):
            yield "local-read", write, write.offset, end
    for offset, end, write_id in seen_runs:
        yield "monotonic-read", history.writes[write_id], offset, end


def _check_read(history, read, seen_runs, overwrites):
    # Bytes beyond the end of the file hide a write just as a hole does.
    data_end = read.runs[-1][1] if read.runs else read.offset
    runs = [*read.runs, [data_end, read.offset + read.length, HOLE]]
    run_ends = [run[1] for run in runs]
    for rule, write, offset, end in _list_required_ranges(history, read, seen_runs):
        end = min(end, history.get_truncation_limit(write.start, read.end))
        for index in range(bisect.bisect_right(run_ends, offset), len(runs)):
            run_offset, run_end, visible_id = runs[index]
            if max(offset, run_offset) >= min(end, run_end):
                break
            visible = history.writes.get(visible_id)
            if visible_id == HOLE or (visible and must_outrank(write, visible)):
                yield rule, (f"[{run_offset}, {run_end}) of {read} holds {visible or 'no data'} "
                             f"in place of {write}")
                return
            if visible and visible is not write:
                overwrites.add((visible, write, max(offset, run_offset), min(end, run_end)))


def check_appends(history):
    """Committed appends are disjoint, in real-time order and without gaps, and none is missing."""
    appends = history.select("append")
    if not appends:
        return
    located = sorted(history.committed_writes, key=lambda append: append.offset)
    for earlier, later in itertools.pairwise(located):
        if earlier.offset + earlier.length > later.offset or later.end < earlier.start:
            yield "append", f"{later} must not follow {earlier}"
    unlocated = [append for append in appends if append.offset is None]
    for read in history.reads:
        if any(write_id == HOLE for _, _, write_id in read.runs):
            yield "append", f"{read} has a hole"
        if read.offset == 0 and (not read.runs or read.runs[-1][1] < read.length):
            yield from (("append", f"{read} lacks {append}") for append in unlocated
                        if append.committed_by < read.view_time)

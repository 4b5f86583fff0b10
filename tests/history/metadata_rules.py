"""Rules for sizes, names, locks and fences. Each yields (rule, message) for its violations."""

import collections
import errno
import itertools
import math

from history.clock import MAX_DRIFT


def check_size_lower_bound(history):
    """A size is at least each earlier committed end and reported size, unless truncated since."""
    bounds = [(write.offset + write.length, write.committed_by, write)
              for write in history.committed_writes]
    bounds += [(source.size, source.end, source)
               for source in [*history.truncates, *history.list_committed_size_reports()]]
    bounds.sort(key=lambda bound: -bound[0])
    observations = [(report.size, report.start, report) for report in history.list_size_reports()]
    for read in history.reads:
        data_end = read.runs[-1][1] if read.runs else read.offset
        if data_end < read.offset + read.length:
            observations.append((data_end, read.view_time, read))
    for size, view_time, observer in observations:
        for _, known_time, source in itertools.takewhile(lambda bound: bound[0] > size, bounds):
            if known_time < view_time and (
                    history.get_truncation_limit(source.start, observer.end) > size):
                yield "size-regression", f"{observer} implies a size of {size} after {source}"
                break


def check_size_provenance(history):
    """A reported size is 0, the end of a write or of a part of it, or a truncate's argument."""
    if any(write.offset is None for write in history.writes.values()):
        return

    def is_possible(source, report):
        if source.kind != "truncate":
            return not history.is_discarded(source, report.size - 1, report.start)
        return not any(source.end < later.start and later.end < report.start
                       and later.size != report.size for later in history.truncates)

    for report in history.list_size_reports():
        if report.size and not any(
                is_possible(source, report) for source in history.list_size_sources(report)):
            yield "size-provenance", f"no operation explains {report}"


def check_existence(history):
    """No file disappears before its unlink, and the final reads succeed."""
    lookups = history.select("open", "stat")
    created_by = min((lookup.end for lookup in lookups), default=0)
    for lookup in lookups:
        if lookup.start > created_by and lookup.has_errno(errno.ENOENT):
            yield "existence", f"{lookup} did not find an existing file"
    for operations in history.handles.values():
        if operations[0].is_final and operations[0].start > created_by:
            yield from (("availability", f"final {operation} failed") for operation in operations
                        if not operation.is_successful)


def check_locks(history):
    """An exclusive lock overlaps no other lock in time.

    A lock ends with its lease, so it is known to be held only up to the start of a write that was
    committed.
    """
    holds = []
    for operations in history.handles.values():
        lock = None
        for operation in operations:
            if operation.kind in ("lock", "unlock"):
                lock = operation if operation.kind == "lock" else None
            elif lock and operation.kind == "write" and operation.is_saved:
                holds.append((lock.end, operation.start, lock))
    holds = sorted((hold for hold in holds if hold[0] < hold[1]), key=lambda hold: hold[0])
    for (_, held_until, first), (held_from, _, second) in itertools.combinations(holds, 2):
        if held_from < held_until and not (first.is_shared and second.is_shared):
            yield "lock", f"{second} was granted while {first} was held"


def check_evictions(history):
    """A write under a lease that has ended is never committed."""
    for write in history.writes.values():
        if write.committed_by < write.start:
            yield "ended-lease", f"{write} was committed although its lease had ended"


def list_calls_after_loss(operations):
    """Yields (call, failure) for each write or commit whose descriptor has reported lost writes."""
    failures = collections.defaultdict(list)
    for call in operations:
        if call.kind in ("write", "append", "sync", "close"):
            descriptor_failures = failures[call.descriptor or call.handle]
            for failure in descriptor_failures:
                if failure.return_time < call.start or (
                        failure.handle == call.handle and not failure.is_mapped):
                    yield call, failure
                    break
            if call.has_errno(errno.EIO):
                descriptor_failures.append(call)


def list_reports_of_other_losses(history):
    """Yields the failed syncs that may report the loss of another descriptor on their mount.

    Each other descriptor with an unsaved write explains one failure
    (docs/reference/posix.md). If a later
    commit succeeds, the saved-write rule checks that the descriptor has lost no write of its own.
    """
    unsaved_writes = [write for write in history.writes.values()
                      if write.interface == "mount" and write.committed_by == math.inf
                      and not write.has_errno(errno.ENOSPC)]
    for descriptor, calls in history.descriptors.items():
        report_count = 0
        failed_syncs = [call for call in calls if call.kind == "sync" and call.has_errno(errno.EIO)]
        for sync in sorted(failed_syncs, key=lambda call: call.return_time):
            sources = {write.descriptor or write.handle for write in unsaved_writes
                       if write.instance_id == sync.instance_id and write.start < sync.return_time}
            if sync.interface == "mount" and report_count < len(sources - {descriptor}):
                report_count += 1
                yield sync


def check_failed_handles(history):
    """After a write or a sync has failed with EIO, no write or commit of the handle succeeds."""
    report_ids = {sync.id for sync in list_reports_of_other_losses(history)}
    operations = [call for call in history.operations if call.id not in report_ids]
    for call, failure in list_calls_after_loss(operations):
        if call.is_successful:
            yield "failed-handle", f"{call} succeeded after {failure}"


def classify_replays(operations):
    """Yields (replay, cause), where `cause` is why its ticket must be refused, or None."""
    sources = {operation.id: operation for operation in operations if operation.kind == "ticket"}
    fences = {operation.ticket_id: operation for operation in operations
              if operation.kind in ("recall", "evict")}
    for replay in operations:
        if replay.kind == "replay" and replay.is_successful:
            fence = fences.get(replay.ticket_id)
            expiry = sources[replay.ticket_id].end + replay.lease_ns * (1 + 2 * MAX_DRIFT)
            # One client issues the fence and the replay, so their ids give the order.
            if fence and fence.is_successful and fence.id < replay.id:
                yield replay, fence.kind
            else:
                yield replay, "expiry" if expiry < replay.start else None


def check_fences(operations):
    """No data server accepts a ticket after its recall, eviction or expiry."""
    for replay, cause in classify_replays(operations):
        if cause and 0 in replay.error_codes:
            yield "fence", f"a data server accepted {replay} after its {cause}"

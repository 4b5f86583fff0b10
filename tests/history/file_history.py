"""Derives, from the operations on one file, what each write and read is known to have done.

Adds these attributes to the operations:
  write.committed_by  A time by which the write was certainly committed; infinite if unknown.
  write.is_saved      True if a sync, unlock, truncate or close of its handle succeeded after it.
  write.ordered_by    A time after which every write that starts outranks this one.
  write.age_deadline  A time by which a mount has committed it by age, or marked its loss.
  read.view_time      The time before which every commit must be visible.
  read.is_writable    True if the handle is open for writing.
  call.instance_id    Identifies the library client or the mount of the call's handle.
  call.interface      "library" or "mount".

Each thread of a shared descriptor has a handle of its own, and its calls name the `descriptor`.
"""

import collections
import math

COMMIT_KINDS = ("sync", "unlock", "truncate", "close")
# A mount commits after this time without a write, or at this age of a write.
MAX_IDLE_TIME_NS = 10**9
MAX_WRITE_AGE_NS = 15 * 10**9
COMMIT_ALLOWANCE_NS = 5 * 10**9  # For the commit itself, on a loaded machine.


class FileHistory:
    """`evictions` maps a client id to the time by which its lease had certainly ended.

    No fault lasts into one of the `healthy_periods`.
    """

    def __init__(self, operations, evictions, healthy_periods=()):
        self.operations = operations
        self.writes = {write.id: write for write in self.select("write", "append")}
        self.reads = [read for read in self.select("read") if read.is_successful]
        self.truncates = self.select("truncate")
        self.handles = collections.defaultdict(list)  # Each in program order, from its open.
        self.descriptors = collections.defaultdict(list)  # The calls of all threads.
        for operation in operations:
            if operation.handle or operation.kind == "open":
                handle_operations = self.handles[operation.handle or operation.id]
                handle_operations.append(operation)
                operation.instance_id = handle_operations[0].instance_id
                operation.interface = handle_operations[0].interface
                self.descriptors[operation.descriptor or handle_operations[0].id].append(operation)
        for write in self.writes.values():
            write.committed_by = write.partly_committed_by = math.inf
        self._divisible_writes = [write for write in self.writes.values() if write.is_divisible]
        self._apply_reads()
        self._sources_by_size = self._index_size_sources()
        self._apply_size_reports()
        for handle_operations in self.handles.values():
            _propagate_commits(handle_operations, evictions)
        for descriptor_operations in self.descriptors.values():
            _propagate_commits_between_threads(descriptor_operations)
            _assign_age_deadlines(descriptor_operations, healthy_periods)
        self._apply_exclusive_layouts()
        for handle_operations in self.handles.values():
            _assign_views(handle_operations)
            _assign_order(handle_operations)
        self.committed_writes = [write for write in self.writes.values()
                                 if write.committed_by < math.inf and write.offset is not None]

    def select(self, *kinds):
        return [operation for operation in self.operations if operation.kind in kinds]

    def list_size_reports(self):
        return [report for report in self.select("open", "stat")
                if report.is_successful and report.size is not None]

    def list_committed_size_reports(self):
        return [report for report in self.list_size_reports() if not report.may_be_uncommitted]

    def list_size_sources(self, report):
        """Returns the writes and truncates that started in time to produce `report.size`."""
        partial_writes = [write for write in self._divisible_writes
                          if write.offset < report.size < write.offset + write.length]
        return [source for source in self._sources_by_size[report.size] + partial_writes
                if source.start <= report.end]

    def list_unsaved_mount_writes(self):
        return [write for write in self.writes.values()
                if write.interface == "mount" and not write.is_saved]

    def may_have_size(self, size):
        return bool(self._sources_by_size[size]) or any(
            write.offset is None
            or (write.is_divisible and write.offset < size < write.offset + write.length)
            for write in self.writes.values())

    def get_truncation_limit(self, start, end):
        """Returns the lowest size of the truncates that may have taken effect in [start, end]."""
        return min((truncate.size for truncate in self.truncates
                    if truncate.end >= start and truncate.start <= end), default=math.inf)

    def is_discarded(self, write, offset, view_time):
        """Returns true if a truncate before `view_time` has certainly removed byte `offset`."""
        def precedes(truncate):
            if write.handle == truncate.handle:
                return write.is_successful and write.id < truncate.id
            return (write.committed_by < truncate.start or precedes_locally(write, truncate)
                    or write.end < truncate.start)

        return any(truncate.end < view_time and truncate.size <= offset and precedes(truncate)
                   for truncate in self.truncates)

    def _apply_reads(self):
        """Reads return only committed bytes, and those of their own descriptor."""
        for read in self.reads:
            for offset, _, write_id in read.runs:
                if write := self.writes.get(write_id):
                    if (write.descriptor or write.handle) != (read.descriptor or read.handle):
                        _mark_observed(write, read.end)
                    if write.offset is None:
                        write.offset = offset

    def _index_size_sources(self):
        sources_by_size = collections.defaultdict(list)
        for write in self.writes.values():
            if write.offset is not None:
                sources_by_size[write.offset + write.length].append(write)
        for truncate in self.truncates:
            sources_by_size[truncate.size].append(truncate)
        return sources_by_size

    def _apply_size_reports(self):
        for report in self.list_committed_size_reports():
            sources = self.list_size_sources(report)
            if len(sources) == 1 and sources[0].kind == "write":
                _mark_observed(sources[0], report.end)

    def _apply_exclusive_layouts(self):
        """Other clients' earlier writes to the range are committed before the grant, or never.

        Only writes before the handle's open count, because the open can already grant the layout.
        """
        for layout in self.select("layout"):
            open_start = self.handles[layout.handle][0].start
            for write in self.select("write"):
                if (write.committed_by < math.inf and write.end < open_start
                        and write.client_id != layout.client_id and is_overlapping(write, layout)):
                    write.committed_by = min(write.committed_by, layout.end)


def is_overlapping(first, second):
    return (first.offset < second.offset + second.length
            and second.offset < first.offset + first.length)


def precedes_locally(write, call):
    """Returns true if `write` returned before `call` started, in one library client or mount."""
    return (write.end < call.start and write.instance_id is not None
            and write.instance_id == call.instance_id)


def must_outrank(later, earlier):
    """Returns true if the write `later` must win where it overlaps the write `earlier`."""
    return earlier.ordered_by < later.start or (
        earlier.handle == later.handle and earlier.is_successful and earlier.id < later.id)


def _mark_observed(write, time):
    """Records that some bytes of the call of `write` were committed by `time`."""
    pieces = write.call_pieces or [write]
    pieces[0].partly_committed_by = min(pieces[0].partly_committed_by, time)
    if not write.is_divisible:
        for piece in pieces:
            piece.committed_by = min(piece.committed_by, time)


def _propagate_commits(handle_operations, evictions):
    """A commit includes every earlier write of the handle, and precedes the end of the lease."""
    committed_by = math.inf
    is_saved = False
    for operation in reversed(handle_operations):
        if operation.kind in COMMIT_KINDS and operation.is_successful:
            committed_by = min(committed_by, operation.end)
            is_saved = True
        elif operation.kind in ("write", "append") and operation.is_successful:
            committed_by = min(committed_by, operation.committed_by)
            if committed_by < math.inf:
                committed_by = min(committed_by, evictions.get(operation.client_id, math.inf))
            operation.committed_by = committed_by
            operation.is_saved = is_saved
            committed_by = min(committed_by, operation.partly_committed_by)


def _propagate_commits_between_threads(descriptor_operations):
    """A commit includes every write of the descriptor that has returned, in any thread."""
    if not any(operation.descriptor for operation in descriptor_operations):
        return
    writes = [call for call in descriptor_operations if call.kind in ("write", "append")]
    commits = [call for call in descriptor_operations
               if call.kind in COMMIT_KINDS and call.is_successful]
    for write in sorted(writes, key=lambda write: -write.start):
        commit_ends = [commit.end for commit in commits if write.end < commit.start]
        write.is_saved = write.is_saved or bool(commit_ends)
        write.committed_by = min([write.committed_by, *commit_ends, *(
            later.committed_by for later in writes if write.end < later.start)])


def _assign_age_deadlines(descriptor_operations, healthy_periods):
    writes = [call for call in descriptor_operations if call.kind in ("write", "append")]
    idle_time = max((write.return_time for write in writes), default=0) + MAX_IDLE_TIME_NS
    for write in writes:
        due_time = min(idle_time, write.end + MAX_WRITE_AGE_NS)
        write.age_deadline = min((
            deadline for period in healthy_periods
            if write.interface == "mount" and not write.is_mapped
            and (deadline := max(due_time, period.start) + COMMIT_ALLOWANCE_NS) < period.end
        ), default=math.inf)


def _assign_order(handle_operations):
    is_relaxed = handle_operations[0].is_relaxed
    for write in handle_operations:
        if write.kind in ("write", "append"):
            is_ordered_at_commit = is_relaxed or write.is_mapped
            write.ordered_by = write.committed_by if is_ordered_at_commit else write.end


def _assign_views(handle_operations):
    opening = handle_operations[0]
    mapping_time = opening.start
    for operation in handle_operations:
        if operation.kind in ("map", "lock") and operation.is_successful:
            mapping_time = operation.start
        elif operation.kind == "read" and operation.is_mapped:
            operation.view_time = mapping_time
        elif operation.kind == "read":
            operation.is_writable = "w" in opening.access
            operation.view_time = operation.start

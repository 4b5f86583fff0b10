"""Rules for lost and refused writes. Each yields (rule, message) for its violations."""

import errno
import math

from history.content import HOLE
from history.file_history import is_overlapping

# docs/reference/posix.md: a call that has waited for operation_timeout (120 s)
# may return before the mark.
MAX_MARK_WAIT_NS = 100 * 10**9
WRITE_KINDS = ("write", "append")


def check_lost_writes(history):
    """Once a mount has reported a loss, or its commit by age is due, no write reads as zeros, or as
    the bytes from before its descriptor was opened.
    """
    for operations in history.descriptors.values():
        open_time = min(call.start for call in operations)
        failures = [call for call in operations
                    if call.kind in (*WRITE_KINDS, "sync", "close") and call.has_errno(errno.EIO)
                    and call.return_time - call.start < MAX_MARK_WAIT_NS]
        for write in operations:
            if (write.kind in WRITE_KINDS and write.interface == "mount" and write.is_successful
                    and not write.is_saved and write.offset is not None):
                marked_by = min([write.age_deadline, *(
                    failure.return_time for failure in failures if write.end < failure.start)])
                yield from _check_reads_after_mark(history, write, marked_by, open_time)


def _check_reads_after_mark(history, write, marked_by, open_time):
    def is_older(write_id):
        return write_id == HOLE or (write_id in history.writes
                                    and history.writes[write_id].committed_by < open_time)

    for read in history.reads:
        if (read.view_time <= marked_by or not is_overlapping(write, read)
                or any(call.start < read.end for call in history.select("accept_loss"))):
            continue
        end = min(write.offset + write.length, history.get_truncation_limit(write.start, read.end))
        old_runs = [(offset, run_end) for offset, run_end, write_id in read.runs
                    if is_older(write_id)]
        if not read.runs and read.offset > 0 and not history.may_have_size(read.offset):
            old_runs.append((read.offset, read.offset + read.length))  # netCDF pads an empty read.
        for run_offset, run_end in old_runs:
            offset, old_end = max(run_offset, write.offset), min(run_end, end)
            if offset < old_end:
                yield "lost-write", f"[{offset}, {old_end}) of {read} hides the loss of {write}"
                return


def check_marks(history):
    """A file is incomplete only if a write on a mount was not saved."""
    if not history.list_unsaved_mount_writes():
        for acceptance in history.select("accept_loss"):
            yield "false-mark", f"no lost write explains {acceptance}"


def check_space(history):
    """ENOSPC and EDQUOT come from a write, which then has no effect, and never from its commit.

    A store into a mapping makes no call that could be refused.
    """
    for operations in history.descriptors.values():
        writes = [write for write in operations if write.kind in WRITE_KINDS]
        if any(write.is_mapped for write in writes):
            continue
        for call in operations:
            if not (call.has_errno(errno.ENOSPC) or call.has_errno(errno.EDQUOT)):
                continue
            if call.kind in WRITE_KINDS:
                if call.committed_by < math.inf:
                    yield "space", f"{call} is visible although it was refused"
            elif call.kind in ("sync", "unlock", "close") and any(
                    write.end < call.start for write in writes):
                yield "space", f"{call} lacked the space for a write that had returned"

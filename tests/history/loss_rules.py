"""Rules for lost and refused writes. Each yields (rule, message) for its violations."""

import errno
import math

from history.content import HOLE
from history.file_history import is_overlapping

# docs/posix.md: a call that has waited for operation_timeout (120 s) may return before the mark.
MAX_MARK_WAIT_NS = 100 * 10**9
WRITE_KINDS = ("write", "append")


def check_lost_writes(history):
    """Once a mount has reported a loss, or its commit by age is due, no write reads as zeros."""
    for operations in history.descriptors.values():
        failures = [call for call in operations
                    if call.kind in (*WRITE_KINDS, "sync", "close") and call.has_errno(errno.EIO)
                    and call.return_time - call.start < MAX_MARK_WAIT_NS]
        for write in operations:
            if (write.kind in WRITE_KINDS and write.interface == "mount" and write.is_successful
                    and not write.is_saved and write.offset is not None):
                marked_by = min([write.age_deadline, *(
                    failure.return_time for failure in failures if write.end < failure.start)])
                yield from _check_reads_after_mark(history, write, marked_by)


def _check_reads_after_mark(history, write, marked_by):
    for read in history.reads:
        if read.view_time <= marked_by or not is_overlapping(write, read):
            continue
        end = min(write.offset + write.length, history.get_truncation_limit(write.start, read.end))
        accepted_ranges = [accepted for acceptance in history.select("accept_loss")
                           if acceptance.start < read.end
                           for accepted in acceptance.lost_ranges or [(write.offset, end)]]
        holes = [(offset, hole_end) for offset, hole_end, write_id in read.runs if write_id == HOLE]
        if not read.runs and read.offset > 0 and not history.may_have_size(read.offset):
            holes.append((read.offset, read.offset + read.length))  # netCDF pads an empty read.
        for hole_offset, hole_end in holes:
            offset, zeros_end = max(hole_offset, write.offset), min(hole_end, end)
            if offset < zeros_end and not any(
                    accepted_offset <= offset and zeros_end <= accepted_end
                    for accepted_offset, accepted_end in accepted_ranges):
                yield "lost-write", f"[{offset}, {zeros_end}) of {read} hides the loss of {write}"
                return


def check_marks(history):
    """Each lost range of an incomplete file overlaps a write on a mount that was not saved."""
    unsaved_writes = history.list_unsaved_mount_writes()
    for acceptance in history.select("accept_loss"):
        for offset, end in acceptance.lost_ranges or []:
            if not any(write.offset is None
                       or (write.offset < end and offset < write.offset + write.length)
                       for write in unsaved_writes):
                yield "false-mark", f"no lost write explains [{offset}, {end}) of {acceptance}"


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

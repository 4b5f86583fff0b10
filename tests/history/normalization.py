"""Reduces the logged calls on one file to the operations that the rules know."""

import itertools
import math

from history.file_history import COMMIT_KINDS

# docs/reference/library.md: a commit may split a write call that has been running for this long.
MIN_SPLIT_DURATION_NS = 100 * 10**6
PAGE_SIZE = 4096
MAX_FUSE_PAGE_COUNT = 256


def cut_at_unlink(operations):
    """Returns the history up to the start of the first unlink; the path may then name a new file.

    The calls that are in progress at that time count as calls that never returned.
    """
    cut_time = min((operation.start for operation in operations if operation.kind == "unlink"),
                   default=math.inf)
    return [operation if operation.return_time <= cut_time else operation.copy_without_outcome()
            for operation in operations if operation.start < cut_time]


def shorten_stopped_reads(operations):
    """A read on a mount stops before a lost byte, and then implies nothing about later bytes.

    After a loss, that is any hole, and until the lost writes are recorded, any byte between them.

    Returns `operations`, in which each read that may have stopped requests only what it returned.
    """
    mount_handles = {opening.id for opening in operations
                     if opening.kind == "open" and opening.interface == "mount"}
    saved_ids = {call.handle: call.id for call in operations
                 if call.kind in COMMIT_KINDS and call.is_successful}
    unsaved_writes = [call for call in operations
                      if call.kind in ("write", "writev", "append") and call.handle in mount_handles
                      and not (call.is_successful and call.id < saved_ids.get(call.handle, 0))]

    saved_writes = [call for call in operations if call.kind in ("write", "writev")
                    and call.is_successful and call.id < saved_ids.get(call.handle, 0)]
    commit_times = {call.handle: call.end for call in operations
                    if call.id == saved_ids.get(call.handle)}
    truncates = [call for call in operations if call.kind == "truncate"]

    def may_be_hole(offset, read):
        return not any(
            commit_times[write.handle] < read.start and _may_cover(write, offset)
            and all(call.end < write.start or read.end < call.start for call in truncates)
            for write in saved_writes)

    def shorten_read(read):
        runs = read.runs or list(itertools.chain(*read.piece_runs or []))
        if not runs or read.handle not in mount_handles:
            return read
        data_end = runs[-1][1]
        lost_writes = [write for write in unsaved_writes if write.start < read.end]
        if not lost_writes or not (_may_surround(lost_writes, data_end)
                                   or may_be_hole(data_end, read)):
            return read
        if read.kind == "read":
            return read.copy_with_fields(length=data_end - read.offset)
        return read.copy_with_fields(ranges=[(offset, min(length, data_end - offset))
                                             for offset, length in read.ranges
                                             if offset < data_end])

    return [shorten_read(call) if call.kind in ("read", "readv") else call for call in operations]


def _may_surround(writes, offset):
    if any(write.kind == "append" for write in writes):
        return True
    ranges = [piece for write in writes for piece in write.ranges or [(write.offset, write.length)]]
    return min(start for start, _ in ranges) <= offset < max(map(sum, ranges))


def _may_cover(write, offset):
    ranges = write.ranges or [(write.offset, write.length)]
    return any(start is None or start <= offset < start + length for start, length in ranges)


def split_vectored_calls(operations):
    """Yields a read or write for each piece of a readv or writev, and every other operation.

    Each such write has these further attributes:
      call_pieces   The writes of its call, in order.
      is_divisible  True if a commit may include only some bytes of its call.
    """
    interfaces = {opening.id: opening.interface for opening in operations if opening.kind == "open"}
    for call in operations:
        if call.kind == "writev":
            is_divisible = _is_divisible(call, interfaces[call.handle])
            pieces = []
            for write_id, (offset, length) in zip(call.write_ids, call.ranges):
                pieces.append(call.copy_with_fields(
                    kind="write", id=write_id, offset=offset, length=length, call_pieces=pieces,
                    is_divisible=is_divisible))
            yield from pieces
        elif call.kind == "readv":
            for (offset, length), runs in zip(call.ranges, call.piece_runs or []):
                yield call.copy_with_fields(kind="read", offset=offset, length=length, runs=runs)
        else:
            yield call


def _is_divisible(call, interface):
    uses_fuse = interface != "library"
    max_page_count = sum(length // PAGE_SIZE + 2 for _, length in call.ranges)
    return (call.end - call.start >= MIN_SPLIT_DURATION_NS
            or (uses_fuse and max_page_count > MAX_FUSE_PAGE_COUNT))

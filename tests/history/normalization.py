"""Reduces the logged calls on one file to the operations that the rules know."""

import math

# docs/library.md: a commit may split a write call that has been running for this long.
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

"""Reads and writes through io_uring, whose flags a mount cannot see."""

import ctypes
import mmap
import os
import struct

SETUP, ENTER = 425, 426  # The same on all architectures.
READ_OPCODE, WRITE_OPCODE, ENTER_GET_EVENTS = 22, 23, 1
SUBMISSION_ENTRIES_OFFSET = 0x10000000
# In struct io_uring_params, of the fields sq_off.tail and cq_off.cqes.
SUBMISSION_TAIL_FIELD, COMPLETION_ENTRIES_FIELD = 44, 100

libc = ctypes.CDLL(None, use_errno=True)


def is_available():
    ring = libc.syscall(SETUP, 1, ctypes.create_string_buffer(120))
    if ring >= 0:
        os.close(ring)
    return ring >= 0


def write_through_ring(descriptor, data, offset, flags=0):
    """Like os.pwritev() with one buffer, on a new ring. Does not repeat the call after EINTR."""
    buffer = ctypes.create_string_buffer(data, len(data))
    return _submit_transfer(WRITE_OPCODE, descriptor, buffer, offset, flags)


def read_through_ring(descriptor, buffer, offset):
    """Like os.preadv() with one buffer, on a new ring."""
    array = (ctypes.c_char * len(buffer)).from_buffer(buffer)
    return _submit_transfer(READ_OPCODE, descriptor, array, offset, 0)


def _submit_transfer(opcode, descriptor, buffer, offset, flags):
    parameters = ctypes.create_string_buffer(120)
    ring = libc.syscall(SETUP, 1, parameters)
    assert ring >= 0, os.strerror(ctypes.get_errno())
    try:
        with (mmap.mmap(ring, mmap.PAGESIZE) as rings,
              mmap.mmap(ring, 64, offset=SUBMISSION_ENTRIES_OFFSET) as entries):
            struct.pack_into("BBHiQQII", entries, 0, opcode, 0, 0, descriptor, offset,
                             ctypes.addressof(buffer), len(buffer), flags)
            [tail_offset] = struct.unpack_from("I", parameters, SUBMISSION_TAIL_FIELD)
            struct.pack_into("I", rings, tail_offset, 1)
            assert libc.syscall(ENTER, ring, 1, 1, ENTER_GET_EVENTS, None, None) == 1
            [entry_offset] = struct.unpack_from("I", parameters, COMPLETION_ENTRIES_FIELD)
            [result] = struct.unpack_from("8xi", rings, entry_offset)
    finally:
        os.close(ring)
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result

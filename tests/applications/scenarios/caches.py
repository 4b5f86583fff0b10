"""What a mount answers without a request must not hide a change by another machine."""

import os
import random

from applications.system_calls import open_descriptor


def check_only_writer_reads_back_its_writes(first, second):
    """Random calls on one descriptor behave as on a local file, beyond the size of its copies."""
    generator = random.Random(3)
    expected = bytearray()
    with open_descriptor(first / "file") as descriptor:
        for step in range(2000):
            offset = generator.randrange(1 << 20)
            size = generator.randrange(1, 2 << generator.randrange(19))
            if step % 2 == 0:
                expected = expected.ljust(offset, b"\0")
                expected[offset:offset + size] = data = generator.randbytes(size)
                os.pwrite(descriptor, data, offset)
            elif step % 101 == 0:
                os.ftruncate(descriptor, offset)
                expected = expected.ljust(offset, b"\0")[:offset]
            elif step % 103 == 0:
                os.fsync(descriptor)
            else:
                assert os.pread(descriptor, size, offset) == expected[offset:offset + size]
    assert (second / "file").read_bytes() == expected


def check_only_writer_sees_other_machines(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"abcdef")
        assert os.pread(descriptor, 10, 0) == b"abcdef"
        os.truncate(second / "file", 3)
        assert os.pread(descriptor, 10, 0) == b"abc"
        os.pwrite(descriptor, b"X", 0)
        assert os.pread(descriptor, 10, 0) == b"Xbc"
        with open_descriptor(second / "file") as other:
            os.pwrite(other, b"YYYYY", 0)
            assert os.pread(descriptor, 10, 0) == b"YYYYY"

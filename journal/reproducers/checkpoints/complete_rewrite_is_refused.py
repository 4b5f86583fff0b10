"""journal/bug-unreported-loss.md: a rewrite of the whole file by later handles ends the loss.
Trigger: a mount crashes with the file open. The next job rewrites it in place and then truncates
it to its new, smaller size, as `rsync --inplace` does; the control truncates first.
With --interleaved, a first restart writes one rank's rows and gives up, and each of three later
runs writes every byte exactly once, in interleaved rows; the control has no such first restart.
Expected: the rename replaces the old checkpoint. Got: EIO.
"""
import os
import signal
import sys

from checkpoint_support import OLD_CONTENT, get_outcome, interrupt_writer
from mount_support import IS_CONTROL, read_file, run_check, save_bytes

ROW_SIZE, ROW_COUNT, RANK_COUNT = 64, 4000, 4
SIZE = ROW_SIZE * ROW_COUNT


def write_rows(path, rank):
    with open(path, "r+b", buffering=0) as file:
        for row in range(rank, ROW_COUNT, RANK_COUNT):
            os.pwrite(file.fileno(), b"n" * ROW_SIZE, row * ROW_SIZE)


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    path, target = f"{second}/new", f"{second}/state"
    save_bytes(target, OLD_CONTENT)
    save_bytes(path, b"o" * SIZE)
    interrupt_writer(testbed, first, "new", 0, b"LOST", signal.SIGKILL)
    if "--interleaved" in sys.argv:
        if not IS_CONTROL:
            write_rows(path, 0)
        for _ in range(3):
            for rank in range(RANK_COUNT):
                write_rows(path, rank)
            assert read_file(path) == b"n" * SIZE
            if (outcome := get_outcome(os.rename, path, target)) == "ok":
                break
    else:
        with open(path, "r+b", buffering=0) as file:
            if IS_CONTROL:
                file.truncate(SIZE - 1)
            file.write(b"n" * (SIZE - 1))
            file.truncate()
        assert read_file(path) == b"n" * (SIZE - 1)
        outcome = get_outcome(os.rename, path, target)
    return outcome == "ok", "rename ok", outcome


run_check(check_file, "--lease", "3s")

"""One rank or reader of shared checkpoints: LOCATION LOG_DIRECTORY RANK|reader|final [PATH...]."""
import contextlib
import json
import os
import random
import sys
import time
from collections.abc import Iterator
from typing import Any

from annal_support import (BLOCK_SIZE, CHECKPOINT_PERIOD, RANK_COUNT, RETAINED_COUNT, ROW_COUNT,
                           Event, create_interface)


def generate_block(number: int, index: int) -> bytes:
    return (random.Random(f"{number}.{index}").randbytes(70_001) * 5)[:BLOCK_SIZE]


def classify_block(data: bytes, number: int, index: int) -> str:
    """Returns D for the data, 0 for a hole, E for the end of the file, P for a prefix of the data
    or of a hole, and X for anything else."""
    expected = generate_block(number, index)
    if len(data) == BLOCK_SIZE:
        return "D" if data == expected else "X" if data.strip(b"\0") else "0"
    return "E" if not data else "P" if expected.startswith(data) or not any(data) else "X"


class CheckpointWorker:
    def __init__(self, location: str, log_directory: str) -> None:
        self.interface = create_interface(location)
        self.log = open(f"{log_directory}/{os.getpid()}.checkpoint", "w", buffering=1)

    @contextlib.contextmanager
    def record_event(self, kind: str, **fields: Any) -> Iterator[Event]:
        event = {"kind": kind, "start": time.monotonic(), **fields}
        try:
            yield event
        except OSError as error:
            event.update(errno=error.errno, message=str(error))
        print(json.dumps({**event, "end": time.monotonic()}), file=self.log)

    @contextlib.contextmanager
    def open_checkpoint(self, number: int, flags: int) -> Iterator[Any]:
        handle = self.interface.open_file(f"/checkpoints/{number}", flags)
        try:
            yield handle
        finally:
            self.interface.close_file(handle)

    def write_checkpoint(self, number: int, rank: int) -> None:
        with self.record_event("write", number=number, rank=rank), \
                self.open_checkpoint(number, os.O_WRONLY | os.O_CREAT) as handle:
            for index in range(rank, RANK_COUNT * ROW_COUNT, RANK_COUNT):
                data = generate_block(number, index)
                assert self.interface.write_bytes(handle, data, index * BLOCK_SIZE) == BLOCK_SIZE
                time.sleep(random.random() * 0.25)

    def read_checkpoint(self, number: int, is_final: bool) -> None:
        with self.record_event("read", number=number, blocks="", is_final=is_final) as event, \
                self.open_checkpoint(number, os.O_RDONLY) as handle:
            for index in range(RANK_COUNT * ROW_COUNT):
                data = self.interface.read_bytes(handle, BLOCK_SIZE, index * BLOCK_SIZE)
                event["blocks"] += classify_block(data, number, index)

    def remove_checkpoint(self, number: int) -> None:
        with self.record_event("remove", number=number):
            self.interface.remove_file(f"/checkpoints/{number}")


def main() -> None:
    location, log_directory, role, *paths = sys.argv[1:]
    worker, last_number = CheckpointWorker(location, log_directory), 0
    for path in paths:
        worker.read_checkpoint(int(os.path.basename(path)), True)
    while role != "final" and not os.path.exists(f"{log_directory}/stop"):
        number = int(time.monotonic() / CHECKPOINT_PERIOD)
        if role == "reader":
            worker.read_checkpoint(number - random.randrange(RETAINED_COUNT), False)
        elif number > last_number:
            worker.write_checkpoint(last_number := number, int(role))
            if role == "0" and number % 4:
                worker.remove_checkpoint(number - 2 * RETAINED_COUNT)
        time.sleep(0.2)


if __name__ == "__main__":
    main()

"""The calls that depend on the size which the kernel has cached.

A process on a mount asks for that size after each call that must update it, appends with
RWF_APPEND, and truncates with O_TRUNC. A library client uses the same files with ordinary calls.
"""

import contextlib
import ctypes
import os

from applications.scenarios.sizes import get_cached_size
from applications.system_calls import open_descriptor
from history import content
from history.recorded_file import RecordedFile, is_log_file
from history.workload import GENERATION_NS, MAX_APPEND_SIZE, Workload


def stat_current_files(mount_directory: str, time_ns: int) -> None:
    """For a caller outside the history, whose replies the kernel uses late."""
    for file_type in SizeWorkload.FILE_TYPE_WEIGHTS:
        os.path.exists(f"{mount_directory}/{time_ns // GENERATION_NS}.{file_type}")


def fail_writes_to_current_file(mount_directory: str, time_ns: int) -> None:
    """A write from an invalid address changes nothing, but voids the replies that it overlaps."""
    path = f"{mount_directory}/{time_ns // GENERATION_NS}.sized.truncated"
    with contextlib.suppress(FileNotFoundError), open_descriptor(path, os.O_WRONLY) as descriptor:
        write = ctypes.CDLL(None).write
        assert all(write(descriptor, None, 1) == -1 for _ in range(50_000))


class SizeWorkload(Workload):
    FILE_TYPE_WEIGHTS = {"sized.truncated": 2, "sized.log": 1}

    def _open_file(self, path: str, access: str, **labels: object) -> RecordedFile:
        return super()._open_file(path, access, **{**labels, "may_be_uncommitted": True})

    def _run_step(self, file: RecordedFile) -> None:
        choice = self._random.random()
        if self._interface != "mount" or choice < 0.4:
            super()._run_step(file)
        elif choice < 0.8 or file.access == "r":
            self._record_cached_size(file)
        elif is_log_file(file.path):
            file.append(self._choose_length(MAX_APPEND_SIZE), uses_call_flag=True)
        elif choice < 0.97:
            file.truncate(self._choose_range(file, content.CELL_SIZE)[0])
        else:
            file.truncate_by_opening()

    def _record_cached_size(self, file: RecordedFile) -> None:
        # Another process's append adds its length to a size that may be outdated.
        call = self._random.choice(["seek"] if is_log_file(file.path)
                                   else ["seek", "fstat", "open"])
        descriptor = file.get_descriptor()
        with self._log.record_operation("stat", path=file.path, may_be_uncommitted=True) as results:
            if call == "seek":
                results["size"] = os.lseek(descriptor, 0, os.SEEK_END)
                return
            if call == "fstat":
                os.fstat(descriptor)
            else:
                os.close(os.open(self._client.resolve_path(file.path), os.O_RDONLY))
            results["size"] = get_cached_size(descriptor)  # Where a copy or a mapping ends.

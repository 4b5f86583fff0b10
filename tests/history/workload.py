"""The random operations of one client.

All clients use the same few files, which are replaced every GENERATION_NS of the reference clock.
So files are created, grow and become idle throughout a run, and each file's history stays short.
"""

import collections
import contextlib
import errno
import random
import time

from history import content, rotation
from history.recorded_file import RecordedFile, is_log_file
from support.client import make_location
from support.processes import WaitTimeoutError
from support.protocol import Protocol

GENERATION_NS = 2 * 10**9
WRITTEN_FILE_SIZE = 256 << 10
MAX_WRITE_SIZE = 48 << 10
MAX_APPEND_SIZE = 512
MAX_SCAN_READ_SIZE = 16 << 10
REPLAY_TIMEOUT = 0.25


class Workload:
    """Uses one file at a time, so a stat and the first open report no uncommitted write."""

    FILE_TYPE_WEIGHTS = {"overlap": 5, "locked": 1, "flocked": 1, "truncated": 2, "log": 2}

    def __init__(self, log, client, directory, interface):
        self._log = log
        self._client = client
        self._directory = directory
        self._interface = interface
        self._random = random.Random()
        self._rotation = rotation.Rotation(log, client, directory)
        self._first_generation = self._get_generation()

    def run_episode(self):
        """Opens a file, uses it and closes it. Errors are logged, and end the episode."""
        with contextlib.suppress(OSError):
            path = self._choose_path(is_old=self._random.random() < 0.15)
            self._record_size(path)
        with contextlib.suppress(OSError):
            if self._random.random() < 0.15:
                self._use_file(self._choose_path(is_old=True), "r")
            else:
                self._use_file(self._choose_path(), self._random.choice(["r", "w", "w", "rw"]))
        with contextlib.suppress(OSError):
            self._use_shared_name()

    def _use_shared_name(self):
        name = self._random.choice(rotation.NAMES)
        choice = self._random.random()
        if choice < 0.15:
            self._rotation.fetch_file(name)
        elif choice < 0.23:
            self._rotation.publish_file(name, self._choose_length(MAX_WRITE_SIZE))
        elif choice < 0.24:
            self._rotation.remove_file(rotation.NAMES[-1])

    def _get_generation(self):
        return self._log.clock.get_earliest_time() // GENERATION_NS

    def _choose_path(self, is_old=False):
        generation = self._get_generation()
        if is_old:
            generation = self._random.randint(min(self._first_generation, generation), generation)
        weights = self.FILE_TYPE_WEIGHTS
        [file_type] = self._random.choices(list(weights), weights.values())
        return f"{self._directory}/{generation}.{file_type}"

    def _record_size(self, path):
        with self._log.record_operation("stat", path=path) as results:
            results["size"] = self._client.get_size(path)

    def _use_file(self, path, access):
        is_locked = path.endswith((".locked", ".flocked")) and access != "r"
        file = self._open_file(path, "rw" if is_locked else access)
        files = [file]
        try:
            if is_locked:
                self._write_under_lock(file)
            else:
                for _ in range(self._random.randint(1, 12)):
                    if access != "r" and self._random.random() < 0.08:
                        files.append(self._open_file(path, self._random.choice(["r", "w", "rw"]),
                                                     is_additional=True, may_be_uncommitted=True))
                    file = self._random.choice(files)
                    self._run_step(file)
        except OSError as error:
            time.sleep(0.05)
            if error.errno == errno.EIO and file.access != "r":
                self._continue_after_loss(file)
            if is_locked and self._interface == "library":  # The test client's close keeps locks.
                with contextlib.suppress(OSError):
                    file.call("unlock", is_flock=path.endswith(".flocked"))
        for file in self._random.sample(files, len(files)):
            with contextlib.suppress(OSError):
                self._finish_episode(file)

    def _open_file(self, path, access, **labels):
        return RecordedFile(self._log, self._client, path, access, interface=self._interface,
                            **labels)

    def _continue_after_loss(self, file):
        with contextlib.suppress(OSError):
            if is_log_file(file.path):
                file.append(content.CELL_SIZE)
            else:
                file.write(*self._choose_range(file, MAX_WRITE_SIZE))
        with contextlib.suppress(OSError):
            file.call("sync")

    def _sync_or_refresh(self, file):
        may_use_fstat = file.access == "r" and self._interface == "mount"
        file.call(self._random.choice(["sync", "fstat"]) if may_use_fstat else "sync")

    def _finish_episode(self, file):
        file.call("close")

    def _write_under_lock(self, file):
        is_flock = file.path.endswith(".flocked")
        file.call("lock", is_shared=self._random.random() < 0.25, is_flock=is_flock)
        self._read_range(file)
        file.write(*self._choose_range(file, MAX_WRITE_SIZE))
        if self._random.random() < 0.7:
            file.call("sync")
        file.call("unlock", is_flock=is_flock)

    def _run_step(self, file):
        choice = self._random.random()
        if choice < 0.12:
            self._sync_or_refresh(file)
        elif choice < 0.16:
            time.sleep(self._random.expovariate(1 / 0.02))
        elif file.access == "r" or (file.access == "rw" and choice < 0.5):
            self._read_range(file)
        elif is_log_file(file.path):
            file.append(self._choose_length(MAX_APPEND_SIZE))
        elif file.path.endswith(".truncated") and choice > 0.95:
            file.truncate(self._choose_range(file, content.CELL_SIZE)[0])
        else:
            file.write(*self._choose_range(file, MAX_WRITE_SIZE))

    def _read_range(self, file):
        choice = self._random.random()
        if is_log_file(file.path) or choice < 0.2:
            file.read(0, content.MAX_FILE_SIZE)
        elif choice < 0.3:
            self._scan_file(file)
        else:
            file.read(*self._choose_range(file, 2 * MAX_WRITE_SIZE))

    def _scan_file(self, file):
        """Constant strides start the read-ahead, which a sync must invalidate."""
        offset, length = self._choose_range(file, MAX_SCAN_READ_SIZE)
        stride = length * self._random.randint(1, 2)
        for index in range(8):
            file.read(offset + index * stride, length)
            if self._random.random() < 0.2:
                self._sync_or_refresh(file)

    def _choose_length(self, maximum, cell_size=content.CELL_SIZE):
        """Log-uniform, and at least one cell."""
        return cell_size * int(max(1, maximum // cell_size) ** self._random.random())

    def _choose_range(self, file, max_length):
        """Half of the offsets lie in the first 6% of a range that grows during a generation."""
        age = self._log.clock.get_earliest_time() % GENERATION_NS / GENERATION_NS
        cell_size = content.get_cell_size(file.path)
        cell = int(self._random.random() ** 4 * age * WRITTEN_FILE_SIZE / cell_size)
        return cell * cell_size, self._choose_length(max_length, cell_size)


class LibraryWorkload(Workload):
    """Also aborts handles, and replays tickets after a recall, an eviction or their expiry."""

    def __init__(self, log, client, directory, lease_ns, may_evict):
        super().__init__(log, client, directory, "library")
        self._protocol = Protocol(client)
        self._lease_ns = lease_ns
        self._may_evict = may_evict
        self._saved_replays = collections.deque()

    def _finish_episode(self, file):
        choice = self._random.random()
        with contextlib.suppress(OSError, AssertionError, WaitTimeoutError):
            if choice < 0.02:
                self._fence_and_replay(file, is_eviction=self._may_evict and choice < 0.005)
            self._replay_expired_ticket()
        file.call("abort" if choice > 0.95 else "close")

    def _fence_and_replay(self, file, is_eviction):
        placement = self._protocol.describe_placement(file.path)
        placement = placement[:self._random.randint(1, 4)]
        replay = (file.path, *file.get_ticket(), placement)
        self._replay_ticket(*replay)  # Shows that the servers accept the requests before the fence.
        if self._random.random() < 0.3:
            self._saved_replays.append((time.monotonic_ns() + self._lease_ns * 1.02, replay))
            return
        if is_eviction:
            client_id = int(self._protocol.decode_ticket(replay[2])["client_id"])
            with self._log.record_operation("evict", client_id=client_id, ticket_id=replay[1]):
                self._protocol.call_metadata_server("Evict", {"client_id": client_id})
        else:
            with self._log.record_operation("recall", path=file.path, ticket_id=replay[1]):
                self._protocol.call_metadata_server(
                    "Recall", {"location": make_location(file.path)})
        self._replay_ticket(*replay)

    def _replay_expired_ticket(self):
        if self._saved_replays and self._saved_replays[0][0] < time.monotonic_ns():
            self._replay_ticket(*self._saved_replays.popleft()[1])

    def _replay_ticket(self, path, ticket_id, ticket, placement):
        with self._log.record_operation(
                "replay", path=path, ticket_id=ticket_id, lease_ns=self._lease_ns) as results:
            results["error_codes"] = self._protocol.replay_ticket(ticket, placement, REPLAY_TIMEOUT)

"""An open handle that logs every call."""

import contextlib
import copy
import io

from history import content


def is_log_file(path):
    """Log files receive appends, and no other writes."""
    return path.endswith(".log")


class RecordedFile:
    """Opens `path` through `client`, a support.client.Client or a PosixClient."""

    def __init__(self, log, client, path, access, is_relaxed=False, **labels):
        self._log = log
        self._client = client
        self.path = path
        self.access = access
        with log.record_operation("open", path=path, access=access, is_relaxed=is_relaxed,
                                  instance_id=client.instance_id, **labels) as results:
            self._file = client.open_file(path, access, is_relaxed)
            results["size"] = self.size_at_open = self._file.size
        self._handle = results["id"]
        self._descriptor = None
        self._interface = labels.get("interface")

    def share_with_thread(self):
        """Returns a RecordedFile of the same descriptor, for another thread. Do not close it."""
        file = copy.copy(self)
        with self._log.record_operation(
                "open", path=self.path, access=self.access, instance_id=self._client.instance_id,
                interface=self._interface, descriptor=self._handle, is_threaded=True) as results:
            file._handle, file._descriptor = results["id"], self._handle
        return file

    def write(self, offset, length):
        write_id = self._log.allocate_id()
        data = content.encode_write(write_id, self.path, offset, length)
        with self._record_call("write", id=write_id, offset=offset, length=length) as results:
            self._file.write(offset, data)
            self._finish_transfer(results)

    def write_ranges(self, ranges):
        """Makes one vectored call for the (offset, length) pairs. Each piece has its own id."""
        write_ids = [self._log.allocate_id() for _ in ranges]
        pieces = [(offset, content.encode_write(write_id, self.path, offset, length))
                  for write_id, (offset, length) in zip(write_ids, ranges)]
        with self._record_call("writev", ranges=ranges, write_ids=write_ids) as results:
            self._file.write_pieces(pieces)
            self._finish_transfer(results)

    def append(self, length, **options):
        with self._record_call("append", length=length) as results:
            results["offset"] = self._file.append(content.encode_record(results["id"], length),
                                                  **options)
            results["client_id"] = self._client.client_id

    def read(self, offset, length):
        with self._record_call("read", offset=offset, length=length) as results:
            data = self._file.read(offset, length)
            self._finish_transfer(results)
            results["runs"] = content.decode_runs(
                self.path, offset, data, is_masked=not is_log_file(self.path))

    def read_ranges(self, ranges):
        """Makes one vectored call. The (offset, length) pairs must be ascending and disjoint."""
        with self._record_call("readv", ranges=ranges) as results:
            data = self._file.read_pieces(ranges)
            self._finish_transfer(results)
            stream = io.BytesIO(data)
            results["piece_runs"] = [content.decode_runs(self.path, offset, stream.read(length))
                                     for offset, length in ranges]

    def seek_data(self, offset, max_file_size):
        """Logs the hole that SEEK_DATA skips as a read of zeros."""
        with self._record_call("read", offset=offset, length=0) as results:
            end = self._file.seek_data(offset)
            self._finish_transfer(results)
            end = max_file_size if end is None else end
            results.update(length=end - offset, is_hole=end > offset,
                           runs=[[offset, end, content.HOLE]] if end > offset else [])

    @contextlib.contextmanager
    def map_pages(self, length):
        """Within the context, load() and store() use a shared mapping of `length` bytes."""
        with self._record_call("map"):
            self._mapping = self._file.map_pages(length)
        with contextlib.closing(self._mapping):
            yield

    def load(self, offset, length):
        with self._record_call("read", offset=offset, length=length, is_mapped=True) as results:
            data = self._mapping.load(offset, length)
            self._finish_transfer(results)
            results["runs"] = content.decode_runs(self.path, offset, data)

    @contextlib.contextmanager
    def store(self, offset, length):
        """A store counts as a write that lasts until the end of the context, which commits it."""
        write_id = self._log.allocate_id()
        with self._record_call("write", id=write_id, offset=offset, length=length, is_mapped=True,
                               is_divisible=True):
            self._mapping.store(offset, content.encode_write(write_id, self.path, offset, length))
            yield

    def acquire_exclusive_layout(self, offset, length):
        with self._record_call("layout", offset=offset, length=length) as results:
            self._file.acquire_exclusive_layout(offset, offset + length)
            results["client_id"] = self._client.client_id

    def truncate(self, size):
        with self._record_call("truncate", size=size):
            self._file.truncate(size)

    def truncate_by_opening(self) -> None:
        """Only on a mount. It commits this handle first, as truncate() does."""
        with self._record_call("truncate", size=0):
            self._file.sync()
            self._client.open_file(self.path, "w", truncate=True).close()

    def get_descriptor(self) -> int:
        """Only on a mount."""
        return self._file.get_descriptor()

    def call(self, method, **options):
        """`method` is "sync", "close", "abort", "lock", "unlock" or, on a mount, "fstat"."""
        with self._record_call(method, **options):
            getattr(self._file, method)(**options)

    def get_ticket(self):
        """Returns the id of the operation, and the ticket."""
        with self._record_call("ticket") as results:
            return results["id"], self._file.get_ticket()

    def _finish_transfer(self, results):
        results["end"] = self._log.clock.get_latest_time()  # Excludes the recorder's further work.
        results["client_id"] = self._client.client_id

    def _record_call(self, kind, **arguments):
        if self._descriptor:
            arguments["descriptor"] = self._descriptor
        return self._log.record_operation(kind, path=self.path, handle=self._handle, **arguments)

"""An open handle that logs every call."""

from history import content


def is_log_file(path):
    """Log files receive appends, and no other writes."""
    return path.endswith(".log")


class RecordedFile:
    """Opens `path` through `client`, a support.client.Client or a PosixClient."""

    def __init__(self, log, client, path, access, **labels):
        self._log = log
        self._client = client
        self.path = path
        self.access = access
        with log.record_operation("open", path=path, access=access, **labels) as results:
            self._file = client.open_file(path, access)
            results["size"] = self._file.size
        self._handle = results["id"]

    def write(self, offset, length):
        write_id = self._log.allocate_id()
        data = content.encode_write(write_id, self.path, offset, length)
        with self._record_call("write", id=write_id, offset=offset, length=length) as results:
            self._file.write(offset, data)
            results["client_id"] = self._client.client_id

    def append(self, length):
        with self._record_call("append", length=length) as results:
            results["offset"] = self._file.append(content.encode_record(results["id"], length))
            results["client_id"] = self._client.client_id

    def read(self, offset, length):
        with self._record_call("read", offset=offset, length=length) as results:
            data = self._file.read(offset, length)
            results["end"] = self._log.clock.get_latest_time()  # Excludes the decoding.
            results["runs"] = content.decode_runs(
                self.path, offset, data, is_masked=not is_log_file(self.path))

    def truncate(self, size):
        with self._record_call("truncate", size=size):
            self._file.truncate(size)

    def call(self, method):
        """`method` is "sync", "close", "abort", "lock", "unlock" or, on a mount, "fstat"."""
        with self._record_call(method):
            getattr(self._file, method)()

    def get_ticket(self):
        """Returns the id of the operation, and the ticket."""
        with self._record_call("ticket") as results:
            return results["id"], self._file.get_ticket()

    def _record_call(self, kind, **arguments):
        return self._log.record_operation(kind, path=self.path, handle=self._handle, **arguments)

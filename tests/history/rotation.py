"""Replaces a few shared names with saved temporary files, as jobs do with their checkpoints."""

import contextlib
import errno

from history import content

# Only the last name is ever removed, so a lookup of the others must not fail during a rename.
NAMES = ("0.published", "1.published", "2.published")


def is_rotation_file(path):
    return path.endswith((".published", ".temporary"))


class Rotation:
    """Logs the calls of `client`, a support.client.Client or a PosixClient, in `directory`."""

    def __init__(self, log, client, directory):
        self._log = log
        self._client = client
        self._directory = directory

    def publish_file(self, name, length):
        rename_id = self._log.allocate_id()
        source = self._get_temporary_path(rename_id)
        with self._log.record_operation("stage"):
            self._write_file(source, content.encode_write(rename_id, name, 0, length))
        with self._log.record_operation("rename", id=rename_id, name=name, length=length):
            self._client.rename_file(source, f"{self._directory}/{name}")

    def publish_directory(self, name, length):
        """Replaces the file `name` by moving its directory away, and another one in."""
        rename_id = self._log.allocate_id()
        source = self._get_temporary_path(rename_id)
        target, file_name = f"{self._directory}/{name}".rsplit("/", 1)
        with self._log.record_operation("stage"):
            self._client.make_directory(source)
            self._write_file(f"{source}/{file_name}",
                             content.encode_write(rename_id, name, 0, length))
        with self._log.record_operation("remove", name=name) as results:
            with _record_missing_file(results):
                self._client.rename_file(target, self._get_temporary_path(results["id"]))
        with self._log.record_operation("rename", id=rename_id, name=name, length=length):
            self._client.rename_file(source, target)

    def remove_file(self, name):
        with self._log.record_operation("remove", name=name) as results:
            with _record_missing_file(results):
                self._client.remove_file(f"{self._directory}/{name}")

    def stat_file(self, name):
        with self._log.record_operation("fetch", name=name) as results:
            with _record_missing_file(results):
                results["size"] = self._client.get_size(f"{self._directory}/{name}")

    def fetch_file(self, name, **labels):
        with self.hold_file(name, **labels):
            pass

    @contextlib.contextmanager
    def hold_file(self, name, **labels):
        """Opens `name`, and reads it after the context. The logged end is that of the open."""
        with self._log.record_operation("fetch", name=name, **labels) as results:
            with _record_missing_file(results):
                file = self._client.open_file(f"{self._directory}/{name}")
            results["end"] = self._log.clock.get_latest_time()
            yield
            if "is_missing" not in results:
                with contextlib.closing(file):
                    data = file.read(0, content.MAX_FILE_SIZE)
                results["runs"] = content.decode_runs(name, 0, data)

    def _get_temporary_path(self, operation_id):
        return f"{self._directory}/{operation_id}.temporary"

    def _write_file(self, path, data):
        with contextlib.closing(self._client.open_file(path, "w")) as file:
            file.write(0, data)


@contextlib.contextmanager
def _record_missing_file(results):
    try:
        yield
    except OSError as error:
        if error.errno != errno.ENOENT:
            raise
        results["is_missing"] = True

"""Runs the workload of one client process, and the final reads of a history."""

import contextlib
import json
import signal
import subprocess
import time

from history import checkpoint_workload, content, name_workload, overwrite_workload, rotation
from history.posix_client import PosixClient
from history.recorded_file import RecordedFile
from support.build import BINARY
from support.client import Client, ClientExited

STRIPE_UNIT = 16 << 10
DEFAULT_STRIPE_UNIT = 1 << 20
MAX_STRIPE_COUNT = 8
SUBDIRECTORIES = [checkpoint_workload.SUBDIRECTORY, overwrite_workload.SUBDIRECTORY,
                  name_workload.SUBDIRECTORY, *name_workload.SUBDIRECTORIES]


class Deadline:
    """Passes after `duration` seconds, or on SIGTERM."""

    def __init__(self, duration):
        self._end_time = time.monotonic() + duration
        signal.signal(signal.SIGTERM, self._expire)

    def has_passed(self):
        return time.monotonic() >= self._end_time

    def _expire(self, *_):
        self._end_time = 0


def create_directory(client, directory, server_count):
    """A small stripe unit makes most writes span several servers. Checkpoints get the default."""
    client.make_directory(directory, stripe_unit=STRIPE_UNIT,
                          stripe_count=min(server_count, MAX_STRIPE_COUNT),
                          compression="COMPRESSION_ALWAYS")
    client.make_directory(f"{directory}/{checkpoint_workload.SUBDIRECTORY}",
                          stripe_unit=DEFAULT_STRIPE_UNIT, compression="COMPRESSION_AUTO")
    client.make_directory(f"{directory}/{overwrite_workload.SUBDIRECTORY}",
                          stripe_unit=overwrite_workload.STRIPE_UNIT,
                          stripe_count=overwrite_workload.STRIPE_COUNT)
    for name in name_workload.SUBDIRECTORY, *name_workload.SUBDIRECTORIES:
        client.make_directory(f"{directory}/{name}")


def list_recorded_paths(client, directory):
    """Returns the files that a history has written, without the shared names."""
    directories = [directory, *(f"{directory}/{name}" for name in SUBDIRECTORIES)]
    return [path for parent in directories for path in client.list_directory(parent)
            if path not in directories and not rotation.is_rotation_file(path)]


def record_library_client(create_workload, deadline):
    """Starts a new client process whenever the last one was killed."""
    while not deadline.has_passed():
        client = Client()
        try:
            _run_workload(create_workload(client), deadline)
            with contextlib.suppress(OSError):
                client.disconnect()
        except ClientExited:
            if client.process.returncode != -signal.SIGKILL:
                raise


def record_posix_client(create_workload, deadline, mount_point):
    _run_workload(create_workload(PosixClient(mount_point)), deadline)


def _run_workload(workload, deadline):
    while not deadline.has_passed():
        workload.run_episode()
    if hasattr(workload, "close_files"):
        workload.close_files()


def accept_losses(log, directory, paths, environment=None):
    """Makes every incomplete file readable, and logs that for those among `paths`.

    Returns the paths of the others.
    """
    def run_command(*arguments):
        return json.loads(subprocess.run([BINARY, *arguments, "--json"], env=environment,
                                         stdout=subprocess.PIPE).stdout)

    incomplete_paths = run_command("fsck", directory)["incomplete_paths"]
    for path in incomplete_paths:
        with log.record_operation("accept_loss", path=path if path in paths else None):
            assert run_command("accept-loss", path)["path"] == path
    return [path for path in incomplete_paths if path not in paths]


def record_final_reads(log, directory, paths, client):
    """Reads `paths` and the shared names through a new `client`. The checker requires success."""
    for path in sorted(paths):
        with contextlib.suppress(OSError):
            file = RecordedFile(log, client, path, "r", is_final=True)
            file.read(0, file.size_at_open + content.MAX_FILE_SIZE)
            file.call("close")
    for name in rotation.NAMES:
        with contextlib.suppress(OSError):
            rotation.Rotation(log, client, directory).fetch_file(name, is_final=True)
    client.disconnect()

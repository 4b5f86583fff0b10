"""A client of the leasefs library, in a process of its own (see support/commands.h)."""

import base64
import enum
import json
import secrets
import stat
import subprocess

from support.build import TEST_CLIENT

MAX_FILE_SIZE = 1 << 62


class ErrorCode(enum.IntEnum):
    """The values of leasefs::ErrorCode that tests distinguish."""

    INVALID_ARGUMENT = 2
    NOT_FOUND = 3
    ACCESS_DENIED = 10
    NOT_PERMITTED = 11
    WOULD_BLOCK = 15
    NOT_SUPPORTED = 19
    DISCONNECTED = 40
    TIMEOUT = 41
    UNAUTHENTICATED = 42
    RETRY_LATER = 60
    NOT_ACTIVE = 61
    EXPIRED = 62
    BAD_STATEID = 63
    BAD_TICKET = 65
    FENCED = 66
    NOT_READY = 67


class ClientError(OSError):
    def __init__(self, error_number, message, code):
        super().__init__(error_number, message)
        self.code = code


class ClientExited(Exception):
    """The client process has exited, so the outcome of the command is unknown."""


def encode_bytes(value):
    """Returns the JSON form of a Protocol Buffers `bytes` field."""
    return base64.b64encode(value.encode() if isinstance(value, str) else value).decode()


def make_location(path):
    return {"path": encode_bytes(path)}


class Client:
    """`start_process` is called like subprocess.Popen, with `options`."""

    def __init__(self, start_process=subprocess.Popen, **options):
        self.process = start_process(
            [TEST_CLIENT], stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options)
        self.client_id = None  # As of the last successful library call.
        self.instance_id = secrets.token_hex(8)  # Unlike client_id, it outlives a lease.

    def run_command(self, command, payload=b"", **fields):
        """Returns the fields of the reply, with its bytes as "payload"."""
        header = json.dumps({"command": command, "payload_size": len(payload), **fields})
        try:
            self.process.stdin.write(header.encode() + b"\n" + payload)
            self.process.stdin.flush()
            reply = json.loads(self.process.stdout.readline())
        except (BrokenPipeError, json.JSONDecodeError):
            raise ClientExited(f"exit status {self.process.wait()} during {command}") from None
        payload_size = reply.pop("payload_size")
        if payload_size or command in ("read", "encode", "exchange_frames", "get_ticket"):
            reply["payload"] = self.process.stdout.read(payload_size)
            if len(reply["payload"]) < payload_size:
                raise ClientExited(f"exit status {self.process.wait()} during {command}")
        if "error_code" in reply:
            raise ClientError(reply["errno"], reply["error"], reply["error_code"])
        return reply

    def call_library(self, command, payload=b"", **fields):
        reply = self.run_command(command, payload, **fields)
        self.client_id = reply["client_id"]
        return reply

    def open_file(self, path, access="r", is_relaxed=False, **request):
        """`access` is "r", "w" or "rw". A writable open creates the file if it is missing."""
        request = {"location": make_location(path), "read": "r" in access, "write": "w" in access,
                   "create": "w" in access, "mode": 0o644, **request}
        return File(self, self.call_library("open", request=request, is_relaxed=is_relaxed))

    def get_attributes(self, path):
        reply = self.call_library("Stat", request={"location": make_location(path)})
        return {name: int(value) for name, value in reply["attributes"].items()
                if name not in ("symlink_target", "access_proof")}

    def get_size(self, path):
        return self.get_attributes(path)["size"]

    def make_directory(self, path, **striping):
        self.call_library("MakeNode", request={
            "location": make_location(path), "mode": stat.S_IFDIR | 0o777, "striping": striping})

    def list_directory(self, path):
        """Returns the paths of the entries."""
        request = {"location": make_location(path)}
        paths = []
        while True:
            reply = self.call_library("ReadDirectory", request=request)
            paths += [f"{path}/{base64.b64decode(entry['name']).decode()}"
                      for entry in reply["entries"]]
            if not reply["has_more"]:
                return paths
            request["start_after"] = reply["entries"][-1]["name"]

    def remove_file(self, path):
        self.call_library("Remove", request={"location": make_location(path)})

    def rename_file(self, source, target):
        self.call_library(
            "Rename", request={"source": make_location(source), "target": make_location(target)})

    def write_file(self, path, data, offset=0, **request):
        with self.open_file(path, "w", **request) as file:
            file.write(offset, data)

    def read_file(self, path):
        with self.open_file(path) as file:
            return file.read(0, file.size + 1)

    def disconnect(self):
        self.call_library("disconnect")
        self.process.communicate()


class File:
    """An open handle. `size` is the size of the file at open."""

    def __init__(self, client, open_reply):
        self._client = client
        self._handle = open_reply["handle"]
        self.size = open_reply["size"]

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        if exception_type is None:
            self.close()

    def write(self, offset, data):
        self._call_library("write", data, offset=offset)

    def write_pieces(self, pieces):
        """Makes one vectored call for the (offset, data) pairs."""
        self._call_library("write_pieces", b"".join(data for _, data in pieces),
                           ranges=[(offset, len(data)) for offset, data in pieces])

    def append(self, data):
        return self._call_library("append", data)["offset"]

    def read(self, offset, length):
        return self._call_library("read", offset=offset, length=length)["payload"]

    def read_pieces(self, ranges):
        """Returns the bytes of the ascending, disjoint (offset, length) pairs, concatenated."""
        return self._call_library("read_pieces", ranges=ranges).get("payload", b"")

    def sync(self):
        self._call_library("sync")

    def truncate(self, size):
        self._call_library("truncate", size=size)

    def close(self):
        self._call_library("close")

    def abort(self):
        """Releases the handle without a commit."""
        self._call_library("abort")

    def acquire_exclusive_layout(self, offset=0, end=MAX_FILE_SIZE):
        self._call_library("acquire_layout", segment={
            "range": {"offset": offset, "end": end}, "iomode": "IOMODE_EXCLUSIVE"})

    def lock(self, wait=True, is_shared=False, is_flock=False):
        self._set_lock("LOCK_TYPE_SHARED" if is_shared else "LOCK_TYPE_EXCLUSIVE", wait, is_flock)

    def unlock(self, is_flock=False):
        self._set_lock("LOCK_TYPE_UNLOCKED", wait=False, is_flock=is_flock)

    def get_ticket(self):
        return self._call_library("get_ticket")["payload"]

    def _set_lock(self, lock_type, wait, is_flock):
        self._call_library("set_lock", wait=wait, lock={
            "type": lock_type, "range": {"end": MAX_FILE_SIZE}, "owner": self._handle + 1,
            "is_flock": is_flock})

    def _call_library(self, command, payload=b"", **fields):
        return self._client.call_library(command, payload, handle=self._handle, **fields)

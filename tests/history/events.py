"""The history format: one JSON object per line, and one file per process.

An operation is logged before it starts, as {"id", "kind", "start", ...arguments}, and again when it
returns, as {"id", "end", ...results} or {"id", "end", "error"}. Times are nanoseconds of the
reference clock: `start` is a lower bound and `end` an upper bound. So operation A certainly
returned before B started if A.end < B.start.
"""

import contextlib
import itertools
import json
import math
import secrets


class HistoryLog:
    def __init__(self, directory, clock):
        self.log_id = secrets.randbits(30) + 1
        self.clock = clock
        self._file = open(directory / f"{self.log_id}.jsonl", "xb", buffering=0)
        self._ids = itertools.count(self.log_id << 32)

    def allocate_id(self):
        """Returns an id that is unique across the logs of a history, and below 2**63."""
        return next(self._ids)

    @contextlib.contextmanager
    def record_operation(self, kind, **arguments):
        """Yields a dictionary with the operation's id. The caller adds the results to it."""
        results = {"id": arguments.pop("id", None) or self.allocate_id()}
        self._write_event({**results, "kind": kind, **arguments,
                           "start": self.clock.get_earliest_time()})
        try:
            yield results
        except BaseException as error:
            results["error"] = f"{type(error).__name__}: {error}"
            raise
        finally:
            self._write_event({"end": self.clock.get_latest_time(), **results})

    def _write_event(self, event):
        self._file.write(json.dumps(event, separators=(",", ":")).encode() + b"\n")


class Operation:
    """The fields of both events of an operation, as attributes. Absent ones are None.

    An operation that failed or never returned may take effect at any later time, so its `end` is
    infinite. `return_time` is the logged end, also of a failure.
    """

    UNPRINTED_FIELDS = ("runs", "piece_runs", "ranges", "write_ids", "call_pieces", "return_time")

    def __init__(self, **fields):
        self.__dict__.update(fields)
        self.is_successful = "end" in fields and "error" not in fields
        self.return_time = fields.get("end", math.inf)
        if not self.is_successful:
            self.end = math.inf

    def has_errno(self, error_number):
        return f"[Errno {error_number}]" in (self.error or "")

    def copy_with_fields(self, **fields):
        operation = Operation()
        vars(operation).update(vars(self), **fields)
        return operation

    def copy_without_outcome(self):
        return self.copy_with_fields(
            end=math.inf, return_time=math.inf, error=None, is_successful=False)

    def __getattr__(self, name):
        if name.startswith("__"):
            raise AttributeError(name)

    def __repr__(self):
        return repr({name: value for name, value in vars(self).items()
                     if name not in self.UNPRINTED_FIELDS})


def load_operations(directories):
    """Returns the operations of all logs below `directories`, each log's in program order."""
    fields_by_id = {}
    for path in sorted(path for directory in directories for path in directory.rglob("*.jsonl")):
        # The last element is empty, or an event that a crash has cut off.
        for line in path.read_bytes().split(b"\n")[:-1]:
            event = json.loads(line)
            fields_by_id.setdefault(event["id"], {}).update(event)
    return [Operation(**fields) for fields in fields_by_id.values()]

"""Compares each recorded result with an exact model of its file: DIRECTORY [--plant]."""
import collections
import glob
import json
import random
import sys
import zlib


def generate_bytes(seed, size):
    """Odd seeds give compressible bytes."""
    generator = random.Random(seed)
    if seed % 2:
        return (generator.randbytes(13) * (size // 13 + 1))[:size]
    return generator.randbytes(size)


class FileModel:
    def __init__(self, base):
        self.base, self.content, self.locks = base, bytearray(), []

    def write_bytes(self, offset, data):
        self.content.extend(bytes(max(0, offset - len(self.content))))
        self.content[offset:offset + len(data)] = data

    def apply_lock(self, owner, start, end, mode):
        if mode and any(other != owner and first < end and start < last and 2 in (mode, held)
                        for other, first, last, held in self.locks):
            return "EAGAIN"
        locks = [(owner, start, end, mode)] * bool(mode)
        for other, first, last, held in self.locks:
            parts = ([(first, last)] if other != owner
                     else [(first, min(last, start)), (max(first, end), last)])
            locks += [(other, *part, held) for part in parts if part[0] < part[1]]
        self.locks = locks

    def apply_call(self, call):
        """Returns the expected result."""
        kind, content, size = call["kind"], self.content, call.get("size")
        offset = call.get("offset", 0) - self.base
        pieces = [(start - self.base, length) for start, length in call.get("pieces", [])]
        if kind == "write":
            for index, (start, length) in enumerate(pieces):
                self.write_bytes(start, generate_bytes(call["seed"] + index, length))
            return sum(length for _, length in pieces)
        if kind == "read":
            data = b"".join(content[start:start + length] for start, length in pieces)
            return [len(data), zlib.crc32(data)]
        if kind == "append":
            content.extend(generate_bytes(call["seed"], size))
            return None if call["result"] is None else self.base + len(content) - size
        if kind == "stat":
            return self.base + len(content)
        if kind == "seek":
            end = len(content) if call["result"] == "ENXIO" else call["result"] - self.base
            is_valid = call["result"] == "ENXIO" or offset <= end < len(content)
            return call["result"] if is_valid and not content[offset:end].strip(b"\0") else "data"
        if kind == "copy":
            if data := content[offset:offset + size]:
                self.write_bytes(offset + size, data)
            return len(data)
        if kind == "lock":
            return self.apply_lock(call["handle"], offset, offset + size, call["mode"])
        if kind == "close":
            self.locks = [lock for lock in self.locks if lock[0] != call["handle"]]
        if kind in ("truncate", "truncate_path"):
            del content[offset:]
        if kind in ("truncate", "truncate_path", "extend"):
            self.write_bytes(offset, b"")


def find_first_violation(calls):
    model = FileModel(calls[0]["base"])
    for line_number, call in enumerate(calls[1:], 2):
        expected = "success" if "error" in call else model.apply_call(call)
        if expected != call.get("result"):
            summary = {**call, "pieces": call.get("pieces", [])[:2]}
            return f"{line_number}: expected {expected}: {summary}"


def load_timelines(directory):
    timelines = {path: [json.loads(line) for line in open(path) if line.endswith("\n")]
                 for path in sorted(glob.glob(f"{directory}/*.timeline"))}
    return {path: calls for path, calls in timelines.items() if calls}


def check_timelines(directory):
    timelines = load_timelines(directory)
    assert timelines, f"{directory} has no timeline"
    counts = collections.Counter(
        call.get("kind") for calls in timelines.values() for call in calls[1:])
    print(f"{len(timelines)} timelines, {counts.total()} calls: {dict(counts)}")
    return [f"{path}:{violation}" for path, calls in timelines.items()
            if (violation := find_first_violation(calls))]


def plant_violations(directory):
    """Changes one call of each kind, and returns the kinds for which no change is reported."""
    plants = {"read": {"result": [1, 0]}, "stat": {"result": -1}, "append": {"result": -1},
              "seek": {"result": "ENXIO"}, "lock": {"result": None}, "copy": {"result": 0},
              "write": {"seed": 0}, "truncate": {"kind": "sync"}, "extend": {"kind": "sync"},
              "truncate_path": {"kind": "sync"}, "close": {"error": "EIO"}}
    timelines = [calls for calls in [*load_timelines(directory).values()][:20]
                 if not find_first_violation(calls)]
    missed_kinds = [kind for kind, fields in plants.items() if not any(
        find_first_violation([*calls[:index], {**call, **fields}, *calls[index + 1:]])
        for calls in timelines for index, call in enumerate(calls) if call.get("kind") == kind)]
    print(f"detected {len(plants) - len(missed_kinds)} of {len(plants)} planted violations")
    return missed_kinds


if __name__ == "__main__":
    failures = (plant_violations if "--plant" in sys.argv else check_timelines)(sys.argv[1])
    print(*failures[:30], sep="\n")
    sys.exit(bool(failures))

"""Damages replicas on all servers, and checks that no read returns wrong bytes, also after a drain.
Usage: damage_fuzzer.py SEED SECONDS"""
import ctypes
import glob
import os
import random
import signal
import sys
import time

from harness import MIB, Library, log_line
from operator_support import run_reproducer

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
READ_SIZE = 512 * 1024
generator = random.Random(SEED)


def write_file(library, path):
    content, max_size = bytearray(), generator.choice([MIB, 3 * MIB, 12 * MIB])
    handle = library.open_file(path)
    for _ in range(generator.choice([3, 20, 150])):
        if content and generator.random() < 0.05:
            del content[generator.randrange(len(content)):]
            library.call_function("ftruncate", handle, ctypes.c_uint64(len(content)))
        size = generator.choice([100, 5000, 70000, 600000])
        offset = generator.randrange(max_size - size)
        data = generator.choice([generator.randbytes(size), generator.randbytes(100) * size])[:size]
        library.write_bytes(handle, data, offset)
        content.extend(bytes(max(0, offset + size - len(content))))
        content[offset:offset + size] = data
        if generator.random() < 0.6:
            library.sync_file(handle)
    library.close_file(handle)
    return bytes(content)


def damage_file(path):
    kind = generator.choice(["flip", "flip", "zero", "cut", "cut_block", "unlink"])
    size = os.path.getsize(path)
    offset = generator.choice([generator.randrange(size), generator.randrange(size),
                               generator.randrange(min(size, 9000)),
                               size - 1 - generator.randrange(min(size, 9000))])
    log_line(kind, path, offset, size)
    if kind == "unlink":
        os.unlink(path)
    elif kind.startswith("cut"):
        os.truncate(path, offset if kind == "cut" else offset & ~4095)
    else:
        with open(path, "r+b") as file:
            byte = os.pread(file.fileno(), 1, offset)
            data = bytes([byte[0] ^ 4]) if kind == "flip" else bytes(4096)
            os.pwrite(file.fileno(), data[:size - offset], offset)
            os.fsync(file.fileno())


def read_files(library, contents):
    """Returns the ranges that were right, and those that were wrong."""
    right, wrong = set(), set()
    for path, content in contents.items():
        handle = library.open_file(path, os.O_RDONLY)
        for offset in range(0, len(content), READ_SIZE):
            start_time = time.monotonic()
            try:
                data = library.read_bytes(handle, READ_SIZE, offset)
                (right if data == content[offset:offset + READ_SIZE] else wrong).add((path, offset))
            except OSError as error:
                if time.monotonic() - start_time > 1:
                    log_line("slow error", path, error)
                    break
        library.close_file(handle)
    return right, wrong


def check_history(cluster):
    cluster.set_operation_timeout("4s")
    library = Library(cluster.config)
    deadline, round_count, problems = time.monotonic() + DURATION, 0, []
    names = cluster.list_nodes("ds")
    while time.monotonic() < deadline and not problems:
        round_count += 1
        contents = {}
        for index in range(14):
            path = f"/f{round_count}-{index}"
            cluster.put_file(path, b"", "--stripe-count", 1)
            contents[path] = write_file(library, path)
            log_line(path, cluster.get_layout(path)["file_id"])
        time.sleep(generator.choice([2, 7]))
        is_stopped = generator.random() < 0.5
        if is_stopped:
            cluster.stop_nodes(*names, signal_number=signal.SIGKILL)
        for path in contents:
            file_id = cluster.get_layout(path)["file_id"]
            for name in names:
                paths = [p for p in glob.glob(f"{cluster.directory}/{name}/data/{file_id}-*")
                         if os.path.getsize(p)]
                if paths:
                    damage_file(generator.choice(paths))
        if is_stopped:
            cluster.start_nodes(*names)
            time.sleep(1)
        right = set()
        for step in ("read", "scrub", "drain", "restart", "read"):
            name = generator.choice(names)
            if step == "scrub":
                scrub = cluster.run_cli("scrub", "--wait", "--json")
                log_line(scrub.returncode, scrub.stdout)
            elif step == "drain":
                cluster.run_cli("drain", name, "--wait", timeout=5)
                cluster.run_cli("undrain", name)
            elif step == "restart":
                cluster.stop_nodes(*names, signal_number=signal.SIGKILL)
                cluster.start_nodes(*names)
            time.sleep(2)
            previous_right, (right, wrong) = right, read_files(library, contents)
            log_line(step, is_stopped, len(right), "right; lost", sorted(previous_right - right))
            if wrong:
                problems.append(f"wrong bytes after {step}: {sorted(wrong)}")
        for path in [] if problems else contents:
            cluster.run_cli("rm", path)
    return not problems, "no wrong bytes", f"{problems} in {round_count} rounds"


run_reproducer(check_history, "--data-servers", 3, "--metadata-servers", 1, "--repair-delay", "5s")

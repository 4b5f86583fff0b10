"""Crashes all servers under load, restores, and checks that reads give saved bytes or an error.
Usage: crash_restore_fuzzer.py SEED SECONDS. Each round uses new files, to avoid finds 1 and 2."""
import ctypes
import multiprocessing
import os
import random
import shutil
import signal
import sys
import time

from harness import MIB, Library, log_line
from operator_support import run_reproducer
from restores_support import kill_servers, list_diverged_files

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
MAX_SIZE, READ_SIZE = 2 * MIB, 128 * 1024
CONTEXT = multiprocessing.get_context("fork")


def generate_changes(path):
    """Yields (offset, data); data is None for a truncate."""
    generator = random.Random(f"{SEED} {path}")
    while True:
        size = generator.choice([100, 5000, 300000])
        offset = generator.randrange(MAX_SIZE - size)
        yield offset, None if generator.random() < 0.05 else generator.randbytes(size)


def apply_change(content, offset, data):
    if data is None:
        del content[offset:]
    else:
        content.extend(bytes(max(0, offset + len(data) - len(content))))
        content[offset:offset + len(data)] = data


def run_writer(config, path, saved_count, may_truncate):
    library, content = Library(config), bytearray()
    handle = library.open_file(path)
    delay = random.choice([0.01, 0.1, 0.7])
    for offset, data in generate_changes(path):
        if data is not None:
            library.write_bytes(handle, data, offset)
            time.sleep(random.choice([0, 0, delay]))
            library.sync_file(handle)
        elif offset < len(content):
            while not may_truncate.value:  # An unsaved truncate is documented to be undone.
                time.sleep(1)
            library.call_function("ftruncate", handle, ctypes.c_uint64(offset))
        apply_change(content, offset, data)
        saved_count.value += 1
        time.sleep(delay)
        if random.random() < 0.2:
            library.close_file(handle)
            handle = library.open_file(path)


def check_file(cluster, library, path, saved_count):
    content, candidates = bytearray(), []
    for index, change in zip(range(saved_count + 1), generate_changes(path)):
        if index == saved_count:
            candidates.append(bytes(content))
        apply_change(content, *change)
    candidates.append(bytes(content))
    handle, parts = library.open_file(path, os.O_RDONLY), {}
    for offset in range(0, MAX_SIZE, READ_SIZE):
        try:
            parts[offset] = library.read_bytes(handle, READ_SIZE, offset)
        except OSError:
            pass
    library.close_file(handle)
    is_marked = len(parts) < MAX_SIZE // READ_SIZE
    for candidate in candidates:
        padded = candidate.ljust(MAX_SIZE, b"\0")
        if all(data == candidate[o:o + READ_SIZE] or
               (is_marked and len(data) >= len(candidate[o:o + READ_SIZE]) and
                data == padded[o:o + len(data)]) for o, data in parts.items()):
            return None
    wrong = [(o, len(d)) for o, d in parts.items() if d != candidates[0][o:o + READ_SIZE]]
    return f"{path} {cluster.get_layout(path)['file_id']} {len(candidates[0])} {is_marked} {wrong}"


def check_files(cluster, counts, connection):
    library = Library(cluster.config)
    connection.send([check_file(cluster, library, p, c.value) for p, c in counts.items()])
    library.library.leasefs_disconnect(library.client)


def check_history(cluster):
    generator = random.Random(SEED)
    deadline, round_count, problems = time.monotonic() + DURATION, 0, []
    cluster.set_operation_timeout("20s")
    while time.monotonic() < deadline and not problems:
        round_count += 1
        counts = {f"/f{round_count}-{i}": CONTEXT.Value("i", 0, lock=False) for i in range(8)}
        may_truncate = CONTEXT.Value("i", 1, lock=False)
        for index, path in enumerate(counts):
            cluster.put_file(path, b"", "--stripe-count", 1 + index % 5, "--stripe-unit", "256K")
        writers = [CONTEXT.Process(target=run_writer, args=(cluster.config, p, c, may_truncate))
                   for p, c in counts.items()]
        for writer in writers:
            writer.start()
        try:
            time.sleep(generator.choice([0, 1]))
            backup_path = cluster.take_backup()
            time.sleep(1.5)
            may_truncate.value = 0
            time.sleep(2)
            names = cluster.list_nodes("ds")
            name = generator.choice(names)
            kind = generator.choice(["kill", "term", "restart", "pause", "drain", "wipe", "none"])
            log_line(round_count, kind, name)
            if kind == "drain":
                cluster.run_cli("drain", name)
            elif kind != "none":
                cluster.kill_node(name, {"term": signal.SIGTERM, "pause": signal.SIGSTOP}
                                  .get(kind, signal.SIGKILL))
            if kind == "wipe":
                shutil.rmtree(f"{cluster.directory}/{name}/data")
            if kind in ("restart", "wipe"):
                time.sleep(generator.choice([0, 0.6]))
                cluster.start_nodes(name)
            time.sleep(generator.random() * generator.choice([0.8, 2.5]))
            kill_servers(cluster)
        finally:
            for writer in writers:
                writer.kill()
                writer.join()
        cluster.restore_backup(backup_path)
        generator.shuffle(names)
        cluster.start_nodes("mds0")
        for name in names:
            cluster.start_nodes(name)
        cluster.wait_until_redundant(20)
        receiver, sender = CONTEXT.Pipe()
        checker = CONTEXT.Process(target=check_files, args=(cluster, counts, sender))
        checker.start()
        checker.join()
        assert checker.exitcode == 0
        problems = [problem for problem in receiver.recv() if problem]
        problems += list_diverged_files(cluster)
        fsck = cluster.run_cli("fsck").stdout
        log_line([count.value for count in counts.values()], " ".join(fsck.split()))
        for path in [] if problems else counts:
            cluster.run_cli("rm", path)
    return not problems, "saved bytes or errors", f"{problems} in {round_count} restores"


run_reproducer(check_history, "--data-servers", 4, "--metadata-servers", 1, "--lease", "4s",
               "--move-delay", "100ms", "--repair-delay", "2s")

"""Checks random writes, truncates, moves, disk changes, corruptions and restores against a model.
Usage: restore_fuzzer.py SEED SECONDS [--upgrade] [--damage] [--crash] [--damage-at-restore]
--upgrade starts with LEASEFS_PREVIOUS_BUILD, and upgrades after the first backup."""
import ctypes
import glob
import os
import random
import shutil
import signal
import sys
import time

import restore_support
from harness import BINARY, MIB, Library, log_line
from restore_support import require_success, run_reproducer
from operator_support import OperatorCluster
from restores_support import kill_servers, list_diverged_files

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
MAX_SIZE = 3 * MIB
generator = random.Random(SEED)
contents, violations = {}, []


def record_violation(text):
    log_line("VIOLATION", text)
    violations.append(text)


def change_files(cluster, count):
    library = Library(cluster.config)
    for _ in range(count):
        path = generator.choice(sorted(contents))
        content = contents[path]
        handle = library.open_file(path)
        if content and generator.random() < 0.25:
            size = generator.choice([0, generator.randrange(len(content))])
            library.call_function("ftruncate", handle, ctypes.c_uint64(size))
            del content[size:]
            log_line("truncate", path, size)
        for _ in range(generator.choice([0, 1, 1, 3, 30])):
            size = generator.choice([1, 5000, 70000, 600000])
            offset = generator.randrange(MAX_SIZE - size)
            data = generator.randbytes(size)
            library.write_bytes(handle, data, offset)
            content.extend(bytes(max(0, offset + size - len(content))))
            content[offset:offset + size] = data
            if generator.random() < 0.5:
                library.sync_file(handle)
        library.close_file(handle)
    library.library.leasefs_disconnect(library.client)


def verify_files(cluster, label):
    for path, content in contents.items():
        difference = cluster.compare_file(path, bytes(content))
        if difference:
            record_violation(f"{label}: {path}: {difference}")


def run_checked(cluster, *arguments):
    result = cluster.run_cli(*arguments, timeout=60)
    if result.returncode:
        record_violation(f"{arguments}: {(result.stdout + result.stderr)[-600:]}")


def damage_replica(cluster, name):
    paths = [path for pattern in ("log", "seg")
             for path in glob.glob(f"{cluster.directory}/{name}/*/[0-9]*.{pattern}")]
    for path in generator.sample(paths, min(len(paths), 3)):
        kind = generator.choice(["flip", "flip", "zero", "cut", "unlink"])
        try:
            size = os.path.getsize(path)
            offset = generator.choice([generator.randrange(size), generator.randrange(size),
                                       generator.randrange(min(size, 9000)),
                                       size - 1 - generator.randrange(min(size, 9000))])
            log_line("damage", kind, path, offset, size)
            if kind == "unlink":
                os.unlink(path)
            elif kind == "cut":
                os.truncate(path, offset)
            else:
                with open(path, "r+b") as file:
                    byte = os.pread(file.fileno(), 1, offset)
                    data = bytes([byte[0] ^ 4]) if kind == "flip" else bytes(4096)
                    os.pwrite(file.fileno(), data[:size - offset], offset)
                    os.fsync(file.fileno())
        except (OSError, ValueError, IndexError):
            pass


def disturb_cluster(cluster):
    name = generator.choice(cluster.list_nodes("ds"))
    kinds = ["drain", "outage", "disks", "wipe", "add", "failover", "idle"]
    if "--damage" in sys.argv and cluster.binary == BINARY:
        kinds += ["damage"] * 14
    kind = generator.choice(kinds)
    log_line(kind, name)
    if kind == "drain":
        run_checked(cluster, "drain", name, "--wait")
        run_checked(cluster, "undrain", name)
    elif kind == "outage":
        cluster.kill_node(name)
        change_files(cluster, 4)
        time.sleep(generator.choice([0, 3]))
        cluster.start_nodes(name)
    elif kind == "disks":
        cluster.kill_node(name, signal.SIGTERM)
        disks = [f"{cluster.directory}/{name}/{disk}" for disk in ("data", "b", "c")]
        cluster.write_option(name, "data_dir", generator.sample(disks, generator.randint(1, 3)))
        cluster.start_nodes(name)
    elif kind == "wipe":
        cluster.kill_node(name)
        for disk in ("data", "b", "c"):
            shutil.rmtree(f"{cluster.directory}/{name}/{disk}", ignore_errors=True)
        cluster.start_nodes(name)
    elif kind == "add" and len(cluster.list_nodes("ds")) < 6:
        cluster.start_nodes(f"ds{len(cluster.list_nodes('ds'))}")
        run_checked(cluster, "rebalance", "--wait")
    elif kind == "failover":
        active = cluster.get_status()["active_metadata_server"]
        cluster.kill_node(active)
        cluster.start_nodes(active)
    elif kind == "idle":
        time.sleep(6.5)
    elif kind == "damage":
        time.sleep(generator.choice([0, 1.5, 6.5]))
        is_stopped = generator.random() < 0.4
        if is_stopped:
            cluster.kill_node(name, generator.choice([signal.SIGKILL, signal.SIGTERM]))
        damage_replica(cluster, name)
        if is_stopped:
            cluster.start_nodes(name)
        cluster.wait_until_redundant(20)
        if generator.random() < 0.3:
            change_files(cluster, 4)
        result = cluster.run_cli("scrub", "--wait", "--json", timeout=60)
        log_line("scrub", result.returncode, result.stdout.strip())
        if result.returncode:
            run_checked(cluster, "scrub", "--wait")
        cluster.wait_until_redundant(20)
        # The scrubbed server must now be a full mirror, also after a restart.
        cluster.kill_node(name)
        cluster.start_nodes(name)
        cluster.wait_until_redundant(20)
        result = cluster.run_cli("scrub", "--wait", "--json", timeout=60)
        if result.returncode or '"corrupt_count":0' not in result.stdout:
            record_violation(f"scrub after a repair and a restart: {result.stdout.strip()}")
        run_checked(cluster, "fsck")
    if not cluster.wait_until_redundant():
        record_violation(f"not redundant: {cluster.format_status()}")


def upgrade_cluster(cluster):
    log_line("upgrade")
    cluster.binary = BINARY
    for name in sum((cluster.list_nodes(role) for role in ("etcd", "mds", "ds")), []):
        cluster.kill_node(name, signal.SIGTERM)
        require_success(cluster.start_node(name))
        assert cluster.wait_until_redundant()
        change_files(cluster, 1)


def check_history(cluster):
    cluster.set_operation_timeout("15s")
    for index in range(12):
        path = f"/f{index}"
        cluster.put_file(path, b"", "--stripe-count", 1 + index % 6, "--stripe-unit", "256K",
                         "--mirrors", 3 if index % 5 == 0 else 2)
        contents[path] = bytearray()
    deadline, restore_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline and not violations:
        change_files(cluster, generator.choice([0, 6]))
        time.sleep(generator.choice([0, 1.5]))
        backup_path = cluster.take_backup()
        for _ in range(3):
            change_files(cluster, 4)
            disturb_cluster(cluster)
        if cluster.binary != BINARY:
            upgrade_cluster(cluster)
        change_files(cluster, 3)
        verify_files(cluster, "before the restore")
        if violations:
            break
        time.sleep(1.6)
        if "--crash" in sys.argv:
            kill_servers(cluster)
        log_line("restore")
        cluster.restore_backup(backup_path)
        restore_count += 1
        if "--damage-at-restore" in sys.argv:
            damaged_name = generator.choice(cluster.list_nodes("ds"))
            for _ in range(6):
                damage_replica(cluster, damaged_name)
        names = cluster.list_nodes("ds")
        generator.shuffle(names)
        cluster.start_nodes(*cluster.list_nodes("mds"))
        for name in names[1:]:
            cluster.start_nodes(name)
            time.sleep(generator.choice([0, 0, 2]))
        if generator.random() < 0.5 and "--damage-at-restore" not in sys.argv:
            log_line("without", names[0])
            verify_files(cluster, "with one late server")
            change_files(cluster, 4)
        cluster.start_nodes(names[0])
        if "--damage-at-restore" in sys.argv:
            cluster.wait_until_redundant()
            run_checked(cluster, "scrub", "--wait")
        if not cluster.wait_for_fsck():
            record_violation("fsck: " + cluster.run_cli("fsck").stdout[-800:])
        verify_files(cluster, "after the restore")
        if list_diverged_files(cluster):
            record_violation(f"set aside: {list_diverged_files(cluster)}")
        cluster.wait_until_redundant()
    return not violations, "no violation", f"{violations[:3]} in {restore_count} restores"


restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_history, "--data-servers", 4, "--metadata-servers", 2, "--lease", "4s",
               "--move-delay", "1s", "--snapshot-entries", 300, "--repair-delay", "2s",
               previous_release="--upgrade" in sys.argv)

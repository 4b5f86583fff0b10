"""Runs the procedures of docs/operations.md and docs/disks.md in random order under load.
Usage: operator_load.py SEED SECONDS [OPTION of `cluster up`]...
Each writer records the digests of its commits; a reader
with its own client must get the last acknowledged content or the one in flight."""
import ctypes
import hashlib
import os
import random
import shutil
import signal
import sys
import threading
import time

from harness import MIB, Library, log_line
from operator_support import run_reproducer
from restore_support import require_success

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
MAX_SIZE = 6 * MIB
violations, contents, histories = [], {}, {}


def record_violation(text):
    log_line("VIOLATION", text)
    violations.append(text)


def read_digest(library, path):
    handle = library.open_file(path, os.O_RDONLY)
    try:
        return hashlib.sha1(library.read_bytes(handle, 2 * MAX_SIZE, 0)).digest()
    finally:
        library.close_file(handle)


def record_content(path):
    histories[path]["digests"].append(hashlib.sha1(contents[path]).digest())


def run_writer(cluster, index, stop_event, may_truncate):
    generator = random.Random(f"{SEED} {index} {time.time()}")
    library = Library(cluster.config)
    paths = [path for path in sorted(contents) if path.startswith(f"/w{index}")]
    while not stop_event.is_set():
        path = paths[min(int(generator.expovariate(0.6)), len(paths) - 1)]
        content = contents[path]
        try:
            handle = library.open_file(path)
            for _ in range(generator.randint(1, 6)):
                if may_truncate and generator.random() < 0.12:
                    size = generator.randrange(MAX_SIZE)
                    content[:] = content[:size].ljust(size, b"\0")
                    record_content(path)
                    library.call_function("ftruncate", handle, ctypes.c_uint64(size))
                else:
                    size = generator.choice([1, 100, 5000, 70000, MIB])
                    offset = generator.randrange(MAX_SIZE - size)
                    data = (generator.randbytes(generator.choice([50, size])) * size)[:size] \
                        if size < 6000 else generator.randbytes(size)
                    content.extend(bytes(max(0, offset + size - len(content))))
                    content[offset:offset + size] = data
                    record_content(path)
                    library.write_bytes(handle, data, offset)
                    time.sleep(generator.choice([0, 0.02, 0.2]))
                    library.sync_file(handle)
                histories[path]["acknowledged"] = len(histories[path]["digests"]) - 1
            library.close_file(handle)
        except OSError as error:
            record_violation(f"write {path}: {error}")
            break
    library.library.leasefs_disconnect(library.client)


def check_path(library, path):
    first_index = histories[path]["acknowledged"]
    try:
        if read_digest(library, path) not in histories[path]["digests"][first_index:]:
            record_violation(f"read {path}: wrong content")
    except OSError as error:
        record_violation(f"read {path}: {error}")


def run_reader(cluster, stop_event):
    library = Library(cluster.config)
    while not stop_event.wait(0.05):
        check_path(library, random.choice(list(contents)))
    library.library.leasefs_disconnect(library.client)


class Operator:
    def __init__(self, cluster):
        self.cluster, self.generator, self.count = cluster, random.Random(SEED), 0

    def run_cli(self, *arguments):
        result = self.cluster.run_cli(*arguments, timeout=60)
        if result.returncode:
            record_violation(f"{arguments}: {(result.stdout + result.stderr)[-500:]}")

    def get_disks(self, name):
        value = self.cluster.read_option(name, "data_dir")
        paths = value if isinstance(value, list) else [value]
        return [os.path.join(self.cluster.directory, name, path) for path in paths]

    def stop_server(self, name):
        self.cluster.kill_node(name, self.generator.choice([signal.SIGKILL, signal.SIGTERM]))

    def remove_and_rejoin(self, name):
        self.run_cli("drain", self.get_server_name(name), "--wait")
        self.stop_server(name)
        time.sleep(1.5)  # An open in the first 0.3 s can place empty stripes there again (S7).
        self.run_cli("remove", self.get_server_name(name))
        self.cluster.start_nodes(name)
        self.cluster.wait_until_redundant()
        self.run_cli("rebalance")

    def rename_server(self, name):
        """Gives a node a new name and an empty directory at its old address."""
        old_name = self.get_server_name(name)
        self.stop_server(name)
        for disk in ("data", "b", "c"):
            shutil.rmtree(f"{self.cluster.directory}/{name}/{disk}", ignore_errors=True)
        self.cluster.write_option(name, "name", f"{name}-{self.count}")
        self.cluster.start_nodes(name)
        time.sleep(self.generator.choice([0, 2]))
        self.run_cli("drain", old_name, "--wait")
        self.run_cli("remove", old_name)

    def get_server_name(self, name):
        return self.cluster.read_option(name, "name")

    def cancel_drain(self, name):
        self.run_cli("drain", self.get_server_name(name))
        time.sleep(self.generator.random() * 1.5)
        self.run_cli("undrain", self.get_server_name(name))

    def change_disks(self, name):
        self.stop_server(name)
        disks = [f"{self.cluster.directory}/{name}/{disk}" for disk in ("data", "b", "c")]
        self.cluster.write_option(name, "data_dir",
                                  self.generator.sample(disks, self.generator.randint(1, 3)))
        self.cluster.start_nodes(name)

    def detach_disk(self, name):
        disks = self.get_disks(name)
        if len(disks) > 1:
            disk = self.generator.choice(disks)
            os.rename(disk, disk + ".detached")
            time.sleep(3)
            self.cluster.wait_until_redundant()
            shutil.rmtree(disk, ignore_errors=True)
            os.rename(disk + ".detached", disk)
            time.sleep(3)

    def change_address(self, name):
        """Takes the address that the previous call released."""
        self.stop_server(name)
        address = self.cluster.read_option(name, "listen_address")
        spare = getattr(self, "spare_address", address.split(":")[0] + ":19000")
        self.cluster.write_option(name, "listen_address", spare)
        self.spare_address = address
        self.cluster.start_nodes(name)

    def service_server(self, name):
        self.run_cli("maintenance", self.get_server_name(name), "--duration", "1h")
        self.stop_server(name)
        time.sleep(3)
        self.cluster.start_nodes(name)
        self.run_cli("maintenance", self.get_server_name(name), "--duration", "0s")

    def pause_server(self, name):
        self.cluster.kill_node(name, signal.SIGSTOP)
        time.sleep(3)
        self.cluster.kill_node(name, signal.SIGCONT)

    def scrub_cluster(self, _):
        self.run_cli("scrub", "--wait")

    def back_up_metadata(self, name):
        """Moves at most one mirror of each stripe after the backup; two would show S1."""
        time.sleep(1)
        self.backup_path = self.cluster.take_backup()
        self.generator.choice([self.cancel_drain, self.change_disks, self.rename_server])(name)
        time.sleep(4)

    def fail_over(self, name):
        self.run_cli("drain", self.get_server_name(name))
        active = self.cluster.get_status()["active_metadata_server"]
        self.stop_server(active)
        self.cluster.write_option(active, "lease", self.generator.choice(["3s", "5s", "15s"]))
        self.cluster.start_nodes(active)
        self.run_cli("undrain", self.get_server_name(name))

    def replace_member_disk(self, _):
        name = self.generator.choice(self.cluster.list_nodes("etcd"))
        self.stop_server(name)
        shutil.rmtree(f"{self.cluster.directory}/{name}/data")
        require_success(self.cluster.start_node(name))
        time.sleep(2)

    def run_procedures(self, procedures, duration):
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline and not violations:
            procedure = self.generator.choice(procedures)
            name = self.generator.choice(self.cluster.list_nodes("ds"))
            log_line(procedure.__name__, name)
            procedure(name)
            self.count += 1
            if not self.cluster.wait_until_redundant():
                record_violation(f"not redundant: {self.cluster.format_status()}")


def run_phase(cluster, operator, procedures, duration, may_truncate):
    stop_event = threading.Event()
    threads = [threading.Thread(target=run_writer, args=(cluster, i, stop_event, may_truncate))
               for i in range(3)]
    threads.append(threading.Thread(target=run_reader, args=(cluster, stop_event)))
    for thread in threads:
        thread.start()
    try:
        operator.run_procedures(procedures, duration)
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def check_all_paths(cluster):
    library = Library(cluster.config)
    for path in contents:
        check_path(library, path)
    library.library.leasefs_disconnect(library.client)


def check_history(cluster):
    cluster.set_operation_timeout("40s")
    for index in range(24):
        path = f"/w{index % 3}-{index}"
        cluster.put_file(path, b"", "--stripe-count", 1 + index % 4, "--stripe-unit", "256K",
                         "--mirrors", 3 if index % 5 == 0 else 2)
        contents[path], histories[path] = bytearray(), {"digests": [], "acknowledged": 0}
        record_content(path)
    operator = Operator(cluster)
    procedures = [operator.remove_and_rejoin, operator.cancel_drain, operator.change_disks,
                  operator.change_disks, operator.detach_disk, operator.change_address,
                  operator.service_server, operator.pause_server, operator.scrub_cluster,
                  operator.fail_over, operator.replace_member_disk, operator.rename_server]
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline and not violations:
        run_phase(cluster, operator, procedures, 15, True)
        if violations:
            break
        cluster.run_cli("rebalance", "--wait")
        run_phase(cluster, operator, [operator.back_up_metadata], 1, False)
        time.sleep(2)
        log_line("restore")
        cluster.restore_backup(operator.backup_path)
        cluster.start_nodes(*cluster.list_nodes("ds"), *cluster.list_nodes("mds"))
        if not cluster.wait_for_fsck():
            record_violation("fsck: " + cluster.run_cli("fsck").stdout[-800:])
        check_all_paths(cluster)
        names = {operator.get_server_name(name) for name in cluster.list_nodes("ds")}
        for server in cluster.get_status()["data_servers"]:
            if server["name"] not in names:  # Renamed after the backup.
                operator.run_cli("drain", server["name"], "--wait")
                operator.run_cli("remove", server["name"])
    commit_count = sum(history["acknowledged"] for history in histories.values())
    return (not violations, "no violation",
            f"{violations[:3]} in {commit_count} commits and {operator.count} procedures")


run_reproducer(check_history, "--data-servers", 5, "--metadata-servers", 2, "--lease", "4s",
               "--move-delay", "1s", "--snapshot-entries", 500, "--repair-delay", "2s",
               *sys.argv[3:])

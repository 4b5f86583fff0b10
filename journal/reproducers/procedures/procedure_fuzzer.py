"""Runs the procedures of docs/operations.md under load, each with one fault in its middle.
Usage: procedure_fuzzer.py SEED SECONDS [--upgrade] [--one-mirror] [--control]
With --upgrade, the cluster and the clients start on LEASEFS_PREVIOUS_BUILD. Each file has one
writer, which compares all its bytes through a second client after each close."""
import ctypes
import os
import random
import shutil
import signal
import sys
import threading
import time

import harness
from harness import BINARY, MIB, Library, log_line, wait_until
from operator_support import IS_CONTROL, OperatorCluster, run_reproducer
from restore_support import get_previous_binary

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
OPTIONS = ("--data-servers", 5, "--metadata-servers", 2, "--move-delay", "1s",
           "--snapshot-entries", 500, "--repair-delay", "3s")
MAX_SIZE, WRITER_COUNT = 5 * MIB, 6
MIRROR_COUNT = 1 if "--one-mirror" in sys.argv else 2
violations, contents = [], {}


def record_violation(text):
    log_line("VIOLATION", text)
    violations.append(text)


def compare_content(reader, path):
    try:
        handle = reader.open_file(path, os.O_RDONLY)
        actual = reader.read_bytes(handle, MAX_SIZE + 1, 0)
        reader.close_file(handle)
        if actual != contents[path]:
            record_violation(f"{path}: wrong bytes, size {len(actual)} of {len(contents[path])}")
    except OSError as error:
        record_violation(f"read {path}: {error}")


def change_file(writer, path, generator, idle_seconds, stop_event):
    content = contents[path]
    handle = writer.open_file(path)
    for _ in range(generator.randint(1, 6)):
        if generator.random() < 0.15:
            size = generator.choice([0, generator.randrange(MAX_SIZE)])
            content[:] = content[:size].ljust(size, b"\0")
            writer.call_function("ftruncate", handle, ctypes.c_uint64(size))
            continue
        size = generator.choice([1, 5000, 70000, MIB])
        offset = generator.randrange(MAX_SIZE - size)
        period = generator.choice([50, size])
        data = (generator.randbytes(period) * (size // period + 1))[:size]
        content.extend(bytes(max(0, offset + size - len(content))))
        content[offset:offset + size] = data
        writer.write_bytes(handle, data, offset)
        stop_event.wait(generator.random() * idle_seconds)
        if generator.random() < 0.3:
            writer.sync_file(handle)
    writer.close_file(handle)


def run_writer(cluster, index, stop_event, seed):
    generator = random.Random(seed)
    writer, reader = Library(cluster.config), Library(cluster.config)
    paths = sorted(contents)[index::WRITER_COUNT]
    try:
        while not stop_event.is_set():
            path = paths[min(int(generator.expovariate(1.2)), len(paths) - 1)]
            change_file(writer, path, generator, [0.05, 0.3, 4][index % 3], stop_event)
            compare_content(reader, path)
            compare_content(reader, generator.choice(paths))
    except OSError as error:
        record_violation(f"write {path}: {error}")
    for client in writer, reader:
        client.library.leasefs_disconnect(client.client)


class Operator:
    def __init__(self, cluster):
        self.cluster, self.generator = cluster, random.Random(SEED)
        self.next_server_index, self.procedure_count, self.restore_number = 5, 0, 1
        self.backup_paths, self.removed_names = [cluster.take_backup("backup0")], set()

    def run_cli(self, *arguments):
        result = self.cluster.run_cli(*arguments, timeout=70)
        if result.returncode:
            record_violation(f"{arguments}: {(result.stdout + result.stderr)[-700:]}")

    def stop_node(self, name):
        self.cluster.kill_node(name, self.generator.choice([signal.SIGKILL, signal.SIGTERM]))

    def wait_until_redundant(self):
        if not self.cluster.wait_until_redundant(50):
            record_violation(f"not redundant: {self.cluster.format_status()}")
            raise TimeoutError

    def inject_fault(self, subject=None, roles=("mds", "mds", "ds", "ds", "etcd")):
        if IS_CONTROL:
            return
        time.sleep(self.generator.choice([0, 0.05, 0.3, 1]))
        role = self.generator.choice(roles)
        name = self.generator.choice(self.cluster.list_nodes(role))
        if subject and self.generator.random() < 0.3:
            name = subject
        is_pause = self.generator.random() < 0.3
        log_line("  pause" if is_pause else "  kill", name)
        self.cluster.kill_node(name, signal.SIGSTOP if is_pause else signal.SIGKILL)
        time.sleep(self.generator.choice([0, 2.5]))
        if is_pause:
            self.cluster.kill_node(name, signal.SIGCONT)
        else:
            self.cluster.start_nodes(name)

    def wait_with_fault(self, subject, *arguments):
        process = self.cluster.spawn_cli(*arguments, "--wait", "--json", "--rate", "16M")
        self.inject_fault(subject)
        wait_until(lambda: process.poll() is not None, 70, 0.01)
        process.kill()
        output = process.communicate()[0]
        if process.returncode or (arguments[0] == "scrub" and '"corrupt_count":0' not in output):
            record_violation(f"{arguments}: exit status {process.returncode}, {output[-400:]}")
            raise TimeoutError

    def replace_server(self, name):
        new_name = f"ds{self.next_server_index}"
        self.next_server_index += 1
        self.cluster.start_nodes(new_name)
        self.wait_with_fault(name, "drain", name)
        self.stop_node(name)
        self.run_cli("remove", name)
        os.rename(f"{self.cluster.directory}/{name}/data", f"{self.cluster.directory}/{name}/old")
        self.removed_names.add(name)
        self.wait_with_fault(new_name, "rebalance")

    def replace_disk(self, name):
        self.stop_node(name)
        self.cluster.write_option(name, "data_dir", ["data"] + [
            f"disk{self.procedure_count}-{index}" for index in range(self.generator.randrange(3))])
        shutil.rmtree(f"{self.cluster.directory}/{name}/data")
        self.cluster.start_nodes(name)
        self.inject_fault(name)

    def cancel_drain(self, name):
        self.run_cli("drain", name)
        self.inject_fault(name)
        self.save_backup()
        self.run_cli("undrain", name)

    def service_server(self, name):
        self.run_cli("maintenance", name, "--duration", "1h")
        self.stop_node(name)
        self.inject_fault(roles=("mds", "etcd"))
        self.save_backup()
        self.cluster.start_nodes(name)
        self.run_cli("maintenance", name, "--duration", "0s")

    def scrub_cluster(self, name):
        self.wait_with_fault(name, "scrub")

    def wait_for_members(self):
        members = self.cluster.list_nodes("etcd")
        if wait_until(lambda: not self.cluster.run_etcdctl(members, "endpoint", "health")
                      .returncode, 60) is None:
            record_violation("an etcd member is not healthy after 60 s")
            raise TimeoutError

    def replace_member_disk(self, _):
        self.wait_for_members()
        name = self.generator.choice(self.cluster.list_nodes("etcd"))
        self.stop_node(name)
        shutil.rmtree(f"{self.cluster.directory}/{name}/data")
        process = self.cluster.spawn_cli("cluster", "start", "--dir", self.cluster.directory, name)
        time.sleep(0.3)
        process.kill()
        process.wait()
        self.inject_fault(name, ("etcd",))
        self.wait_for_members()

    def save_backup(self):
        self.backup_paths.append(self.cluster.take_backup(f"backup{len(self.backup_paths)}"))

    def restart_all_nodes(self, _):
        self.cluster.binary = BINARY
        for name in self.cluster.list_nodes("etcd"):
            self.stop_node(name)
            self.cluster.start_nodes(name)
            self.wait_for_members()
        active_name = self.cluster.get_status()["active_metadata_server"]
        for name in sorted(self.cluster.list_nodes("mds"), key=active_name.__eq__):
            self.stop_node(name)
            self.cluster.start_nodes(name)
            wait_until(lambda: not self.cluster.get_status()["in_grace"], 30)
        for name in self.cluster.list_nodes("ds"):
            self.stop_node(name)
            self.cluster.start_nodes(name)
            if self.generator.random() < 0.4:
                self.inject_fault(name, ("mds",))
            self.wait_until_redundant()

    def restore_metadata(self):
        backup_path = self.generator.choice(self.backup_paths[-3:])
        self.restore_number += 1
        log_line("restore", os.path.basename(backup_path))
        time.sleep(1.5)
        self.cluster.restore_backup(backup_path, "--number", self.restore_number)
        self.cluster.start_nodes(*self.cluster.list_nodes("ds"), *self.cluster.list_nodes("mds"))
        self.inject_fault()
        for server in self.cluster.get_status()["data_servers"]:
            self.run_cli("drain" if server["name"] in self.removed_names else "undrain",
                         server["name"])
        self.wait_until_redundant()
        self.run_cli("fsck")

    def run_under_load(self, procedures):
        stop_event = threading.Event()
        threads = [threading.Thread(target=run_writer,
                                    args=(self.cluster, index, stop_event, self.generator.random()))
                   for index in range(WRITER_COUNT)]
        for thread in threads:
            thread.start()
        try:
            for procedure in procedures:
                name = self.generator.choice(self.cluster.list_nodes("ds"))
                log_line(procedure.__name__, name)
                procedure(name)
                self.procedure_count += 1
                self.wait_until_redundant()
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()


def check_procedures(cluster):
    if "--upgrade" in sys.argv:
        cluster.stop_cluster()
        shutil.rmtree(cluster.directory)
        cluster.binary, harness.BUILD = get_previous_binary(), os.environ["LEASEFS_PREVIOUS_BUILD"]
        OperatorCluster(cluster.directory, "--io-threads", 1, *OPTIONS, binary=cluster.binary)
    log_line(cluster.directory)
    cluster.set_operation_timeout("40s")
    for index in range(30):
        contents[f"/f{index}"] = bytearray(cluster.put_file(
            f"/f{index}", os.urandom(1 + index % 7 * MIB // 2), "--stripe-count", 1 + index % 8,
            "--stripe-unit", "256K", "--mirrors", 3 if index % 5 == 0 else MIRROR_COUNT))
    operator = Operator(cluster)
    list_all_nodes = cluster.list_nodes
    cluster.list_nodes = lambda prefix: sorted(set(list_all_nodes(prefix)) - operator.removed_names)
    procedures = [operator.replace_server, operator.cancel_drain, operator.service_server,
                  operator.scrub_cluster, operator.replace_member_disk, operator.restart_all_nodes,
                  *[operator.replace_disk if MIRROR_COUNT > 1 else operator.replace_server] * 3]
    deadline = time.monotonic() + DURATION
    try:
        if "--upgrade" in sys.argv:
            if SEED % 2:  # The previous release has restored a backup too.
                time.sleep(1.5)
                cluster.restore_backup(operator.backup_paths.pop())
                cluster.start_nodes(*cluster.list_nodes("ds"), *cluster.list_nodes("mds"))
                operator.wait_until_redundant()
                operator.save_backup()
            operator.run_under_load([operator.restart_all_nodes])
        while time.monotonic() < deadline and not violations:
            operator.run_under_load(operator.generator.choices(procedures, k=5))
            operator.run_cli("fsck")
            if violations:
                break
            if MIRROR_COUNT > 1:
                operator.restore_metadata()
            reader = Library(cluster.config)
            for path in contents:
                compare_content(reader, path)
            reader.library.leasefs_disconnect(reader.client)
    except TimeoutError:
        pass
    return (not violations, "no violation", f"{violations[:3]} in {operator.procedure_count} "
            f"procedures and {operator.restore_number - 1} restores")


run_reproducer(check_procedures, *OPTIONS)

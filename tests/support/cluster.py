"""A local cluster, controlled through the `leasefs` program and signals."""

import concurrent.futures
import contextlib
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

from support.build import BINARY
from support.client import Client
from support.mount import Mount
from support.network import Firewall, list_listening_ports
from support.processes import (WaitTimeoutError, is_process_running, kill_processes, stop_process,
                               wait_until)

CRASH_PATTERN = re.compile(
    r"Sanitizer|runtime error:|check failed|terminate called|^panic: |\*\*\* SIG", re.IGNORECASE)
# How the trial run of an etcd member reports an old disk, before the member rejoins.
ETCD_ROLLBACK_REPORT = "Was the raft log corrupted, truncated, or lost?"


class Cluster:
    """Nodes are named as by `leasefs cluster`: ds0.., mds0.. and etcd0...

    Further `options` become flags of `cluster up`: repair_delay="2s" gives --repair-delay 2s. With
    `is_partitionable`, `firewall` can separate the nodes and named clients from each other.
    Commands, mounts and nodes use `binary` as it is when they start.
    """

    def __init__(self, directory, data_servers=4, is_partitionable=False, binary=BINARY, **options):
        self.directory = directory
        self.binary = binary
        self.config_path = directory / "client.toml"
        self.environment = {**os.environ, "LEASEFS_CONFIG": str(self.config_path)}
        self.firewall = Firewall() if is_partitionable else None
        self._options = {"data_servers": data_servers, **options}
        self._stopped_nodes = set()
        self._rolled_back_nodes = set()
        self._mounts = []
        self._processes = []

    # Commands.

    def run_command(self, *arguments, binary=None, check=True, timeout=600, **options):
        """Runs `leasefs ARGUMENTS` against this cluster and returns the CompletedProcess."""
        result = subprocess.run([binary or self.binary, *map(str, arguments)], env=self.environment,
                                text=True, capture_output=True, timeout=timeout, **options)
        assert not check or result.returncode == 0, (
            f"leasefs {arguments} exited with {result.returncode}:\n"
            f"{result.stdout[-2000:]}\n{result.stderr[-4000:]}")
        return result

    def run_json_command(self, *arguments, **options):
        return parse_json_output(self.run_command(*arguments, "--json", **options).stdout)

    def start_process(self, command, name, **options):
        """Starts a client process that logs to NAME.log and is killed with the cluster."""
        with open(self.get_client_log_path(name), "ab") as log:
            options = {"stdout": log, "stderr": log, "env": self.environment, **options}
            process = subprocess.Popen([*map(str, command)], group=self.get_group_id(name),
                                       start_new_session=True, **options)
        self._processes.append(process)
        return process

    def start_command(self, *arguments):
        return self.start_process([self.binary, *arguments], arguments[0])

    def start_client(self, name="client", config_path=None):
        """Returns a new library Client. The firewall knows it as `name`."""
        environment = {**self.environment, "LEASEFS_CONFIG": str(config_path or self.config_path)}
        return Client(self.start_process, name=name, env=environment)

    def mount(self, *arguments, name=None, launcher=(), config_path=None):
        """Returns a new Mount, which is unmounted with the cluster."""
        name = name or f"mount{len(self._mounts)}"
        mount = Mount(self.binary, config_path or self.config_path,
                      self.directory.parent / f"{self.directory.name}-{name}",
                      self.get_client_log_path(name), arguments, self.get_group_id(name), launcher)
        self._mounts.append(mount)
        return mount

    def get_client_log_path(self, name):
        return self.directory / f"{name}.log"

    def get_group_id(self, name):
        return self.firewall.get_group_id(name) if self.firewall else None

    # Configuration.

    def write_client_config(self, **overrides):
        """Returns the path of a copy of the client configuration, with `overrides`."""
        path = self.directory / f"client-{secrets.token_hex(4)}.toml"
        _write_toml(path, {**tomllib.loads(self.config_path.read_text()), **overrides})
        return path

    def read_node_config(self, node):
        return tomllib.loads((self.directory / node / "config.toml").read_text())

    def write_node_config(self, node, **overrides):
        config = {**self.read_node_config(node), **overrides}
        _write_toml(self.directory / node / "config.toml", config)

    def reconfigure_node(self, node, **overrides):
        self.stop_node(node)
        self.write_node_config(node, **overrides)
        self.start_node(node)
        self.wait_until_healthy()

    # etcd.

    def list_etcd_endpoints(self):
        return self.read_node_config("mds0")["etcd_endpoints"]

    def run_etcdctl(self, *arguments, text=True, endpoints=None, **options):
        keys = self.directory / "etcdctl"
        return subprocess.run(
            ["etcdctl", f"--endpoints={','.join(endpoints or self.list_etcd_endpoints())}",
             f"--cacert={keys}/ca.crt", f"--cert={keys}/etcd.crt", f"--key={keys}/etcd.key",
             *arguments], text=text, capture_output=True, **options)

    def wait_until_etcd_is_healthy(self):
        """Waits until every member votes; a learner fails the health check."""
        wait_until(lambda: self.run_etcdctl("endpoint", "health").returncode == 0,
                   "every etcd member is healthy")

    # Status.

    def get_status(self):
        return self.run_json_command("status")

    def wait_for_status(self, predicate, description, timeout=120):
        """Returns the first status that satisfies `predicate`. Failed commands are repeated."""
        latest = None

        def get_matching_status():
            nonlocal latest
            latest = self.run_command("status", "--json", check=False, timeout=timeout + 60)
            status = latest.returncode == 0 and parse_json_output(latest.stdout)
            return status and predicate(status) and status

        try:
            return wait_until(get_matching_status, description, timeout)
        except WaitTimeoutError as error:
            raise WaitTimeoutError(
                f"{error}; last status: {latest.stdout}{latest.stderr}") from None

    def wait_for_server_state(self, node, state):
        return self.wait_for_status(
            lambda status: get_server_status(status, node).get("state") == state,
            f"{node} is {state}")

    def wait_until_healthy(self):
        """Waits until the status reflects every stopped data server, and redundancy is full."""
        def is_healthy(status):
            return not status["in_grace"] and status["degraded_stripe_count"] == 0 and all(
                get_server_status(status, node).get("state", "down") != "down"
                for node in self.list_nodes("ds") if node not in self._stopped_nodes) and all(
                get_server_status(status, node).get("state") != "up"
                for node in self._stopped_nodes)

        return self.wait_for_status(is_healthy, "the cluster is healthy")

    def get_active_metadata_server(self):
        return self.wait_for_status(bool, "a server is active")["active_metadata_server"]

    # Nodes.

    def list_nodes(self, prefix=""):
        return sorted(path.name for path in self.directory.glob(f"{prefix}*")
                      if re.fullmatch(r"(ds|mds|etcd)\d+", path.name))

    def find_process(self, node):
        """Returns the pid of a running node, also of one that this object has not started."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            pid, start_time = map(int, (self.directory / node / "process").read_text().split()[:2])
            return pid if is_process_running((pid, start_time)) else None

    def get_pid(self, node):
        """Returns None if the node is not running, or if this object has stopped it."""
        return None if node in self._stopped_nodes else self.find_process(node)

    def read_log(self, node):
        return (self.directory / node / "log").read_text(errors="replace")

    def start_all_nodes(self, **process_options):
        """Starts the nodes that are not running, and waits until the cluster is ready."""
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in self._options.items()]
        started_nodes = [node for node in self.list_nodes() if not self.get_pid(node)]
        self._stopped_nodes.clear()
        is_new = not self.config_path.exists()
        if self.firewall and started_nodes and not is_new:
            self.start_nodes(started_nodes)
        self.run_command("cluster", "up", "--dir", self.directory, *flags, **process_options)
        if self.firewall and is_new:
            # `cluster up` has given every node the same group id.
            self.kill_nodes(*self.list_nodes())
            self.start_all_nodes()

    def upgrade(self):
        """Follows "Upgrading" in CHANGELOG.md. Each mount returns at its path, without options."""
        mounts = [mount for mount in self._mounts if mount.process.poll() is None]
        for mount in mounts:
            mount.unmount()
        self.run_command("cluster", "down", "--dir", self.directory)
        self.binary = BINARY
        self.start_all_nodes()
        self.wait_until_healthy()
        for mount in mounts:
            self.mount(name=mount.path.name.removeprefix(f"{self.directory.name}-"))

    def start_node(self, node):
        """Restarts a node, or adds a data server."""
        self._stopped_nodes.discard(node)
        self.run_command("cluster", "start", "--dir", self.directory, node,
                         group=self.get_group_id(node))
        if self.firewall:
            self.firewall.set_ports(node, self._list_node_ports(node))

    def _list_node_ports(self, node):
        if not node.startswith("etcd"):
            return wait_until(lambda: list_listening_ports(self.get_pid(node)), f"{node} listens")
        # A member that waits for the others does not listen on its client port yet.
        members = dict(member.split("=") for member in self.read_node_config(node)["members"])
        return [int(port) for port in members[node].split(":")[-2:]]

    def kill_nodes(self, *nodes):
        pids = [pid for pid in map(self.get_pid, nodes) if pid]
        self._stopped_nodes.update(nodes)
        kill_processes(pids)

    def stop_node(self, node):
        """Sends SIGTERM and waits for the exit."""
        kill_processes([self.get_pid(node)], signal.SIGTERM)
        self._stopped_nodes.add(node)

    def pause_node(self, node):
        stop_process(self.get_pid(node))

    def isolate_node(self, name):
        """Returns a context in which a node or client reaches no other one.

        Commands from run_command() are exempt.
        """
        return self.firewall.partition([name], self.firewall.list_other_endpoints(name))

    def partition_from_group(self, name, prefix):
        """Like isolate_node(), but only from the endpoints whose names start with `prefix`."""
        others = self.firewall.list_other_endpoints(name)
        return self.firewall.partition(
            [name], [other for other in others if other.startswith(prefix)])

    def start_nodes(self, nodes):
        with concurrent.futures.ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(self.start_node, nodes))

    # Disks.

    def get_disk_path(self, node):
        return self.directory / node / "data"

    def get_disk_usage(self, *nodes):
        """Returns the allocated bytes on the disks of `nodes`, by default of all data servers."""
        total_bytes = 0
        for node in nodes or self.list_nodes("ds"):
            for path in self.list_disk_files(node):
                with contextlib.suppress(FileNotFoundError):
                    total_bytes += path.stat().st_blocks * 512
        return total_bytes

    def wipe_disk(self, node):
        """Kills the node and empties its disk."""
        self.kill_nodes(node)
        shutil.rmtree(self.get_disk_path(node))
        self.get_disk_path(node).mkdir(mode=0o700)

    def copy_disk(self, node):
        """Kills the node and saves a copy of its disk for restore_disk()."""
        self.kill_nodes(node)
        copy_path = self.get_disk_path(node).with_suffix(".old")
        shutil.rmtree(copy_path, ignore_errors=True)
        subprocess.run(["cp", "-a", self.get_disk_path(node), copy_path], check=True)

    def restore_disk(self, node):
        """Kills the node and replaces its disk with the copy."""
        self.kill_nodes(node)
        shutil.rmtree(self.get_disk_path(node))
        self.get_disk_path(node).with_suffix(".old").rename(self.get_disk_path(node))

    def roll_back_disk(self, node):
        """Like restore_disk(), but the files keep their inodes, as on a block device."""
        self.kill_nodes(node)
        self._rolled_back_nodes.add(node)
        disk_path = self.get_disk_path(node)
        subprocess.run(["cp", "-aT", disk_path.with_suffix(".old"), disk_path], check=True)

    def has_bytes_on_disk(self, node, data):
        for path in self.list_disk_files(node):
            with contextlib.suppress(FileNotFoundError):
                if data in path.read_bytes():
                    return True
        return False

    def flip_bits(self, node, find_offsets):
        """Flips a bit at each of find_offsets(content) in each file, and returns their number.

        The identity file gets only the first, because the server needs one of its two copies.
        """
        flipped_count = 0
        for path in self.list_disk_files(node):
            with contextlib.suppress(FileNotFoundError):
                max_count = 1 if path.name == "identity" else None
                flipped_count += _flip_file_bits(path, find_offsets, max_count)
        return flipped_count

    def list_disk_files(self, node):
        return [Path(directory, name) for directory, _, names in os.walk(self.get_disk_path(node))
                for name in names]

    # The end of a test.

    def find_exited_nodes(self):
        """Returns the nodes that are not running although this object did not stop them."""
        return [node for node in self.list_nodes()
                if node not in self._stopped_nodes and not self.get_pid(node)]

    def expect_exit(self, node):
        """Declares that something else has stopped `node`."""
        if not self.get_pid(node):
            self._stopped_nodes.add(node)

    def find_crash_reports(self):
        return [f"{path}: {line}"
                for path in [*self.directory.glob("*/log"), *self.directory.glob("*.log")]
                for line in path.read_text(errors="replace").splitlines()
                if CRASH_PATTERN.search(line) and not (
                    ETCD_ROLLBACK_REPORT in line and path.parent.name in self._rolled_back_nodes)]

    def shut_down(self):
        """A killed process can stay blocked on a mount, so it is reaped after the unmount."""
        try:
            for process in self._processes:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
            for mount in self._mounts:
                mount.unmount()
            for process in self._processes:
                process.wait(60)
        finally:
            self._stopped_nodes.clear()  # A command may have started such a node again.
            self.kill_nodes(*self.list_nodes())


def parse_json_output(output):
    """Accepts one JSON document, or progress lines followed by one line of JSON."""
    try:
        return json.loads(output)
    except json.JSONDecodeError:
        return json.loads(output.splitlines()[-1])


def get_server_status(status, node):
    """Returns the entry of data server `node`; an empty one if it has never registered."""
    return next((server for server in status["data_servers"] if server["name"] == node), {})


def _write_toml(path, table):
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()))


def _flip_file_bits(path, find_offsets, max_count):
    with open(path, "r+b", buffering=0) as file:
        data = file.read()
        offsets = find_offsets(data)[:max_count]
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([data[offset] ^ 0x10]), offset)
        if offsets:
            os.fsync(file.fileno())
    return len(offsets)

"""A local cluster in which each data server has its own network namespace and link rate."""

import ipaddress
import os
import re
import subprocess
import tempfile
from pathlib import Path

from support.cluster import Cluster
from support.network import (check_private_network, enter_network, enter_private_network,
                             open_current_network)

ROUTER_ADDRESS = ipaddress.ip_address("10.0.0.1")
FIRST_SERVER_ADDRESS = ipaddress.ip_address("10.1.0.1")


class RateLimitedCluster(Cluster):
    """Each data server receives and sends at most `bytes_per_second`, replica copies included.

    The other nodes and the clients stay in the caller's private namespace, which routes between
    the data servers. It has one interface for each, with the name of the node. With a
    `rack_count`, the data servers form that many failure domains.
    """

    def __init__(self, directory, data_servers, bytes_per_second, queue_ms=50, rack_count=0,
                 **options):
        check_private_network()
        super().__init__(directory, data_servers, **options)
        self.addresses = {}  # Of the machines that have a link.
        self._bytes_per_second = bytes_per_second
        self._queue_ms = queue_ms
        self._rack_count = rack_count
        self._namespaces = {}

    def start_all_nodes(self):
        """Creates the cluster on loopback, and restarts its servers on routed addresses."""
        super().start_all_nodes()
        self.kill_nodes(*self.list_nodes("mds"), *self.list_nodes("ds"))
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _run_batch("ip", f"address add {ROUTER_ADDRESS} dev lo")
        addresses = self.read_node_config("ds0")["metadata_servers"]
        for path in [*self.directory.glob("*.toml"), *self.directory.glob("*/config.toml")]:
            _replace_hosts(path, addresses, ROUTER_ADDRESS)
        for node in self.list_nodes("ds"):
            config = self.read_node_config(node)
            _replace_hosts(self.directory / node / "config.toml",
                           [config["listen_address"], config["metrics_address"]],
                           self.create_link(node))
        for index in range(self._rack_count):
            for node in self.list_rack(index):
                path = self.directory / node / "config.toml"
                path.write_text(re.sub("(?m)^failure_domain.*", f'failure_domain = "rack{index}"',
                                       path.read_text()))
        self.start_nodes(self.list_nodes("mds") + self.list_nodes("ds"))
        self.wait_until_healthy()

    def start_node(self, node):
        if node not in self._namespaces:
            return super().start_node(node)
        with self.enter_machine(node):
            return super().start_node(node)

    def list_rack(self, index):
        count = len(self.list_nodes("ds"))
        return [f"ds{number}" for number in range(count)
                if number * self._rack_count // count == index]

    def limit_link(self, node, bytes_per_second):
        command = (f"qdisc replace dev {node} root tbf rate {bytes_per_second}bps burst 256k "
                   f"latency {self._queue_ms}ms")
        _run_batch("tc", command)
        with self.enter_machine(node):
            _run_batch("tc", command)

    def enter_machine(self, node):
        return enter_network(self._namespaces[node])

    def get_received_bytes(self):
        """Returns the bytes that each data server has received, with packet headers."""
        rows = (line.replace(":", " ").split()
                for line in Path("/proc/thread-self/net/dev").read_text().splitlines())
        return {row[0]: int(row[9]) for row in rows if row[0].startswith("ds")}

    def get_resent_share(self):
        """Returns the share of the TCP data segments of all client machines that were repeated."""
        counters = [_read_tcp_counters()]
        for node in self._namespaces.keys() - self.list_nodes("ds"):
            with self.enter_machine(node):
                counters.append(_read_tcp_counters())
        return (sum(counter["RetransSegs"] for counter in counters)
                / sum(counter["TCPOrigDataSent"] for counter in counters))

    def shut_down(self):
        super().shut_down()
        for namespace in self._namespaces.values():
            namespace.close()

    def create_link(self, node):
        """Creates the namespace of a data server or client machine, and returns its address."""
        address = self.addresses[node] = FIRST_SERVER_ADDRESS + len(self._namespaces)
        with enter_private_network():
            namespace = self._namespaces[node] = open_current_network()
        _run_batch("ip", f"link add name {node} type veth peer name {node} "
                         f"netns /proc/{os.getpid()}/fd/{namespace.fileno()}")
        self._configure_interface(node, ROUTER_ADDRESS, address)
        with enter_network(namespace):
            self._configure_interface(node, address, ROUTER_ADDRESS)
            _run_batch("ip", f"route add default via {ROUTER_ADDRESS}")
        self.limit_link(node, self._bytes_per_second)
        return address

    def _configure_interface(self, name, address, peer_address):
        _run_batch("ip", f"address add {address} peer {peer_address} dev {name}",
                   f"link set dev {name} mtu 9000 up")


def start_rate_limited_cluster(stack, parent_directory, *arguments, **options):
    """Enters a private network and starts a RateLimitedCluster. The ExitStack undoes both."""
    directory = stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory))
    stack.enter_context(enter_private_network())
    cluster = RateLimitedCluster(Path(directory, "cluster"), *arguments, **options)
    stack.callback(cluster.shut_down)
    cluster.start_all_nodes()
    return cluster


def _read_tcp_counters():
    lines = [line.split() for name in ("snmp", "netstat")
             for line in Path("/proc/thread-self/net", name).read_text().splitlines()
             if line.startswith("Tcp")]
    return {name: int(value) for names, values in zip(lines[::2], lines[1::2])
            for name, value in zip(names[1:], values[1:])}


def _run_batch(program, *commands):
    subprocess.run([program, "-batch", "-"], input="\n".join(commands) + "\n", text=True,
                   check=True)


def _replace_hosts(path, addresses, host):
    text = path.read_text()
    for address in addresses:
        text = text.replace(address, f"{host}:{address.rpartition(':')[2]}")
    path.write_text(text)

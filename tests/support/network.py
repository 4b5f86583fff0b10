"""A private network namespace, and partitions between the processes inside it.

Every process uses the loopback address, so the firewall identifies the initiator of a connection
by its group id, and the acceptor by its port.
"""

import contextlib
import ctypes
import functools
import itertools
import os
import re
import subprocess
import threading

CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


@functools.cache
def has_network_privileges():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "true"]).returncode == 0


def _check_result(result, operation):
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{operation} failed")


def _get_namespace_id():
    return os.stat("/proc/thread-self/ns/net").st_ino


_INITIAL_NAMESPACE_ID = _get_namespace_id()


def check_private_network():
    assert _get_namespace_id() != _INITIAL_NAMESPACE_ID, "not in a private network namespace"


def open_current_network():
    """Returns a file that refers to this thread's namespace and keeps it alive."""
    return open("/proc/thread-self/ns/net")


@contextlib.contextmanager
def enter_network(namespace):
    """Moves this thread, and the threads and processes that it starts, to the file `namespace`."""
    with open_current_network() as original:
        _check_result(_libc.setns(namespace.fileno(), CLONE_NEWNET), "setns")
        try:
            yield
        finally:
            _check_result(_libc.setns(original.fileno(), CLONE_NEWNET), "setns")


@contextlib.contextmanager
def enter_private_network():
    """Like enter_network(), with a new namespace."""
    with open_current_network() as original, enter_network(original):
        _check_result(_libc.unshare(CLONE_NEWNET), "unshare")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield


def list_listening_ports(pid):
    sockets = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    return sorted(
        int(re.search(r":(\d+)\s", line)[1]) for line in sockets if f"pid={pid}," in line)


def apply_nftables_rules(script):
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


class Firewall:
    """Drops packets between named endpoints, silently and in one direction at a time."""

    FIRST_GROUP_ID = 61000

    def __init__(self):
        check_private_network()
        self._group_ids = {}
        self._ports = {}
        self._chain_numbers = itertools.count()
        self._lock = threading.Lock()
        apply_nftables_rules(
            "add table inet partitions\n"
            "add chain inet partitions marks { type filter hook output priority 0; }")

    def get_group_id(self, name):
        """Returns the group id under which the processes of endpoint `name` must run."""
        with self._lock:
            if name not in self._group_ids:
                group_id = self._group_ids[name] = self.FIRST_GROUP_ID + len(self._group_ids)
                apply_nftables_rules(f"add rule inet partitions marks ct direction original "
                                     f"meta skgid {group_id} ct mark set {group_id}")
            return self._group_ids[name]

    def list_other_endpoints(self, name):
        return [other for other in list(self._group_ids) if other != name]

    def set_ports(self, name, ports):
        self._ports[name] = ports

    @contextlib.contextmanager
    def block_traffic(self, senders, receivers, min_packet_size=0, statement="drop"):
        chain = f"inet partitions drop_{next(self._chain_numbers)}"
        matches = [match for sender in senders for receiver in receivers
                   for match in self._match_packets(sender, "dport", receiver)
                   + self._match_packets(receiver, "sport", sender)]
        apply_nftables_rules("\n".join([
            f"add chain {chain} {{ type filter hook input priority 0; }}",
            *(f"add rule {chain} {match} meta length >= {min_packet_size} {statement}"
              for match in matches)]))
        try:
            yield
        finally:
            apply_nftables_rules(f"flush chain {chain}\ndelete chain {chain}")

    @contextlib.contextmanager
    def partition(self, first_side, second_side):
        with self.block_traffic(first_side, second_side):
            with self.block_traffic(second_side, first_side):
                yield

    def _match_packets(self, initiator, port_field, acceptor):
        return [f"ct mark {self.get_group_id(initiator)} tcp {port_field} {port}"
                for port in self._ports.get(acceptor, [])]

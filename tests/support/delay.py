"""Delays on the connections that a group of processes opens within a private network namespace.

nftables marks their packets by direction, and routing rules send each mark through a TUN device of
leasefs_packet_delay. Partitions of the Firewall apply as without a delay.
"""

import contextlib
import itertools
import subprocess

from support.network import apply_nftables_rules, check_private_network

# Below the limit of a TUN device, which the loopback device exceeds by default.
MTU = 65000
LOCAL_RULE_PRIORITY = 30000
_marks = itertools.count(1000)


def _run_ip(arguments):
    return subprocess.check_output(["ip", *arguments.split()], text=True)


def _prepare_routing():
    """Lets other rules precede the one that delivers loopback addresses."""
    check_private_network()
    if _run_ip("rule list priority 0"):
        _run_ip(f"rule add priority {LOCAL_RULE_PRIORITY} table local")
        _run_ip("rule delete priority 0")
        _run_ip(f"link set lo mtu {MTU}")


@contextlib.contextmanager
def _start_device(program, delay_us):
    """Yields a firewall mark whose packets are delayed by `delay_us`."""
    mark = next(_marks)
    device = f"delay{mark}"
    with subprocess.Popen([program, device, str(delay_us)], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            raise OSError(f"{program} has not created the device {device}")
        subprocess.run(["sysctl", "--quiet", f"net.ipv4.conf.{device}.route_localnet=1",
                        f"net.ipv4.conf.{device}.accept_local=1",
                        f"net.ipv4.conf.{device}.rp_filter=0", "net.ipv4.conf.all.rp_filter=0"],
                       check=True)
        _run_ip(f"link set {device} mtu {MTU} txqueuelen 20000 up")
        _run_ip(f"route add default dev {device} table {mark}")
        _run_ip(f"rule add priority {mark} fwmark {mark} table {mark}")
        try:
            yield mark
        finally:
            _run_ip(f"rule delete priority {mark}")


@contextlib.contextmanager
def delay_traffic(program, group_id, outgoing_us, incoming_us):
    """Delays what the processes with `group_id` send on the connections that they have opened, and
    what they receive there. `program` is the path of leasefs_packet_delay. Several groups may have
    different delays at once.
    """
    _prepare_routing()
    with _start_device(program, outgoing_us) as outgoing_mark, \
            _start_device(program, incoming_us) as incoming_mark:
        table = f"ip delay{outgoing_mark}"
        apply_nftables_rules(f"""
            table {table} {{
                chain marks {{
                    type route hook output priority mangle;
                    ct direction original meta skgid {group_id} ct mark set {group_id}
                    ct mark {group_id} ct direction original meta mark set {outgoing_mark}
                    ct mark {group_id} ct direction reply meta mark set {incoming_mark}
                }}
            }}""")
        try:
            yield
        finally:
            apply_nftables_rules(f"delete table {table}")

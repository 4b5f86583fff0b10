"""Rate limits on the loopback interface of the private network namespace of core_support."""
import subprocess
import sys
import threading
import time

from core_support import get_outcome


def get_option(name, default):
    """Returns the value of the option --name=value, converted to the type of `default`."""
    values = [item.split("=", 1)[1] for item in sys.argv if item.startswith(f"--{name}=")]
    return type(default)(values[-1]) if values else default


def limit_rate(ports, rate_kbit):
    """Sends all packets to `ports` through one queue of `rate_kbit`."""
    subprocess.run("ip link set lo mtu 1500 gso_max_size 8192".split(), check=True)
    commands = ["qdisc add dev lo root handle 1: htb",
                "class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000",
                f"qdisc add dev lo parent 1:1 tbf rate {rate_kbit}kbit burst 32k latency 100ms"]
    commands += [f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff "
                 "flowid 1:1" for port in ports]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def remove_rate_limit():
    subprocess.run("tc qdisc delete dev lo root".split(), check=True)


def get_outcome_within(timeout, function, *arguments):
    """Returns the result of get_outcome, or "no return" after `timeout`, and the duration."""
    outcomes, start_time = [], time.monotonic()
    thread = threading.Thread(target=lambda: outcomes.append(get_outcome(function, *arguments)),
                              daemon=True)
    thread.start()
    thread.join(timeout)
    return (outcomes or ["no return"])[0], round(time.monotonic() - start_time, 1)

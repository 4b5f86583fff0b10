"""A sole writer that reaches 3 of 8 data servers loses a write to one stripe.

docs/guarantees.md (Limits) and docs/protocol.md promise that its file of up to 1 GiB leaves the
unreachable servers after 30 s. Trigger: packets to five servers are dropped, among them both
mirrors of stripe 0, and the client writes 4 KiB there. Expected: close succeeds.
--control writes to all eight stripes. --timeout=SECONDS sets operation_timeout (default 120).
"""
import os
import subprocess

from core_support import IS_CONTROL, MIB, Cluster, Library, run_check
from link_support import get_option, get_outcome_within

CLIENT_GROUP_ID = 4242
TIMEOUT = get_option("timeout", 120)


def isolate_client(ports):
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {CLIENT_GROUP_ID} tcp dport {{ {','.join(ports)} }} drop\n}}\n}}\n"))


def check_last_resort(directory):
    cluster = Cluster(directory, "--data-servers", 8, "--io-threads", 1, "--metadata-servers", 1)
    with open(cluster.config, "a") as config:
        config.write(f'\noperation_timeout = "{TIMEOUT}s"\n')
    os.setegid(CLIENT_GROUP_ID)  # The servers keep group 0.
    client = Library(cluster.config)
    handle = client.open_file("/file", stripe_count=8, stripe_unit=MIB)
    mirrors = cluster.get_layout("/file")["stripes"][0]["servers"]
    others = [f"ds{index}" for index in range(8) if f"ds{index}" not in mirrors]
    isolate_client(map(cluster.get_port, mirrors + others[:3]))

    def save_file():
        client.write_bytes(handle, os.urandom(8 * MIB if IS_CONTROL else 4096), 0)
        client.close_file(handle)

    outcome, duration = get_outcome_within(TIMEOUT + 30, save_file)
    return (outcome == "ok", "a close that succeeds",
            f"{outcome} after {duration} s; placement epoch {cluster.get_layout('/file')['epoch']}")


run_check(check_last_resort, TIMEOUT + 90)

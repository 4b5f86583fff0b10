"""CO38: a client that reaches no data server keeps moving its file, and outlasts its timeout.

Trigger: a sole writer loses all data servers, but not the metadata server. It then writes and
closes. Expected: ETIMEDOUT after operation_timeout (--timeout=SECONDS, default 120), and no copies.
--control opens the file for writing on a second client, so that the last resort does not apply.
"""
import os
import subprocess

from core_support import IS_CONTROL, MIB, Cluster, Library, run_check
from link_support import get_option, get_outcome_within

CLIENT_GROUP_ID = 4242
TIMEOUT = get_option("timeout", 120)
MAX_DURATION = get_option("wait", 2 * TIMEOUT + 60)


def isolate_client(ports):
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {CLIENT_GROUP_ID} tcp dport {{ {','.join(ports)} }} drop\n}}\n}}\n"))


def check_timeout(directory):
    server_count = get_option("servers", 16)
    cluster = Cluster(directory, "--data-servers", server_count, "--io-threads", 1,
                      "--metadata-servers", 1)
    with open(cluster.config, "a") as config:
        config.write(f'\noperation_timeout = "{TIMEOUT}s"\n')
    os.setegid(CLIENT_GROUP_ID)  # The servers keep group 0.
    client, content = Library(cluster.config), os.urandom(8 * MIB)
    handle = client.open_file("/file", stripe_count=4, stripe_unit=MIB)
    client.write_bytes(handle, content, 0)
    client.sync_file(handle)
    if IS_CONTROL:
        Library(cluster.config).open_file("/file")
    isolate_client(cluster.get_port(f"ds{index}") for index in range(server_count))

    def save_file():
        client.write_bytes(handle, content, len(content))
        client.close_file(handle)

    outcome, duration = get_outcome_within(MAX_DURATION, save_file)
    return (outcome.startswith("ETIMEDOUT") and duration < 1.25 * TIMEOUT,
            f"ETIMEDOUT after about {TIMEOUT} s",
            f"{outcome} after {duration} s; placement epoch {cluster.get_layout('/file')['epoch']}")


run_check(check_timeout, MAX_DURATION + 60)

#!/usr/bin/env python3
"""CO24, CO25: a removal takes effect once. Takes 11 minutes.

Trigger: a library client with operation_timeout = "1h" is cut off from the metadata servers just
after its unlink has been executed. Another client saves a new file under that name. The partition
ends after 630 s, which exceeds the lease and the 10 minutes for which outcomes are stored.
Expected: the new file stays. Got: the unlink is executed again, and returns success.
In the control the partition lasts 30 s, which also ends the lease.
"""
import os
import re
import subprocess
import sys
import time

from core_support import IS_CONTROL, Cluster, Library, get_outcome, run_check, wait_until

CLIENT_GROUP_ID = 40000


def save_file(client):
    handle = client.open_file("/checkpoint")
    client.write_bytes(handle, b"saved", 0)
    client.close_file(handle)


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 3)
    with open(cluster.config, "a") as file:
        file.write('\noperation_timeout = "1h"\n')
    client = Library(cluster.config)
    save_file(client)
    remover = subprocess.Popen([sys.executable, __file__, "remove", cluster.config], text=True,
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, group=CLIENT_GROUP_ID)
    remover.stdout.readline()
    sockets = subprocess.check_output(["ss", "-Htnp"], text=True)
    ports = re.findall(rf":(\d+) +\S+:\d+ .*pid={remover.pid},", sockets)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {CLIENT_GROUP_ID} tcp flags syn drop\n"
        f"tcp dport {{ {', '.join(ports)} }} drop\n}}\n}}\n"))
    print(file=remover.stdin, flush=True)
    assert wait_until(lambda: cluster.run_cli("stat", "/checkpoint").returncode, 5), "no removal"
    save_file(client)
    subprocess.run(["nft", "add", "rule", "ip", "fault", "output", "meta", "skgid",
                    str(CLIENT_GROUP_ID), "drop"], check=True)
    time.sleep(30 if IS_CONTROL else 630)
    subprocess.run(["nft", "delete", "table", "ip", "fault"], check=True)
    removal = remover.stdout.readline().strip()
    outcome = get_outcome(client.open_file, "/checkpoint", os.O_RDONLY)
    return outcome == "ok", "open ok", f"open {outcome} after unlink {removal}"


if sys.argv[1:2] == ["remove"]:
    library = Library(sys.argv[2])
    time.sleep(0.5)
    print(flush=True)
    sys.stdin.readline()
    print(get_outcome(library.remove_file, "/checkpoint"), flush=True)
else:
    run_check(check_promise, 800)

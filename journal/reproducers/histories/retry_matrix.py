"""Checks calls whose request or reply is delayed, through the library and on mounts: FAULT.

FAULT is expiry, failover, cold_start or evict. The delay always outlasts the lease.
A call whose reply is dropped must take effect once. A call of a lock holder whose request is
dropped must not take effect after another client has got the lock. Each case has its own client.
"""
import os
import subprocess
import sys
import time

from histories_support import create_interface, get_outcome, run_check, start_cluster

CALLS = {
    "ftruncate": lambda client, path, handle: client.truncate_file(handle, 1),
    "truncate": lambda client, path, handle: client.truncate_path(path, 1),
    "open": lambda client, path, handle: client.open_file(path, os.O_WRONLY | os.O_TRUNC),
    "unlink": lambda client, path, handle: client.remove_file(path),
    "rename": lambda client, path, handle: client.rename_file(path, path + ".moved"),
    "write": lambda client, path, handle: (client.write_bytes(handle, b"X", 0),
                                           client.sync_file(handle)),
    "append": lambda client, path, handle: (client.append_bytes(handle, b"X"),
                                            client.sync_file(handle)),
}


def run_worker(location, call_name, path):
    client = create_interface(location)
    handle = client.open_file(path, os.O_RDWR | (os.O_APPEND if call_name == "append" else 0))
    if path.endswith("request"):
        client.lock_file(client.open_file(path + ".lock", os.O_RDWR | os.O_CREAT))
    print("ready", flush=True)
    input()
    print(get_outcome(CALLS[call_name], client, path, handle), flush=True)


def find_violations():
    fault = sys.argv[1]
    with start_cluster(lease="4s", snapshot_entries=50) as cluster:
        observer, workers = cluster.start_client("observer"), {}

        def read_content(name):
            try:
                return observer.read_file("/" + name)
            except OSError as error:
                return error.errno

        for name in [f"{interface}-{call_name}-{message}" for interface in ("library", "mount")
                     for call_name in CALLS for message in ("request", "reply")]:
            observer.write_file("/" + name, b"old data")
            location = cluster.mount(name=name).path if "mount" in name else cluster.config_path
            workers[name] = cluster.start_process(
                [sys.executable, __file__, "--worker", location, name.split("-")[1], "/" + name],
                name, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert all(worker.stdout.readline() == "ready\n" for worker in workers.values())
        servers = cluster.list_nodes("mds")
        holders = [name for name in workers if name.endswith("request")]
        with cluster.firewall.block_traffic(holders, servers), \
                cluster.firewall.block_traffic(servers, list(workers)):
            for worker in workers.values():
                print(file=worker.stdin, flush=True)
            time.sleep(0.5)
            if fault == "evict":
                for entry in cluster.run_json_command("status", "--clients")["clients"]:
                    cluster.run_command("evict", entry["client_id"], check=False)
            elif fault == "failover":
                cluster.kill_nodes(cluster.get_active_metadata_server())
            time.sleep(6)
            contents = {name: read_content(name) for name in workers}
            for name in workers:
                with observer.open_file(f"/{name}.lock", "rw") as lock_file:
                    lock_file.lock()
                    observer.write_file("/" + name, b"new data", truncate=True)
            if fault == "cold_start":
                cluster.kill_nodes(*servers)
                cluster.start_nodes(servers)
        violations = []
        for name, worker in workers.items():
            outcome, content = worker.stdout.readline().strip(), read_content(name)
            line = f"{name}: {contents[name]} before the rewrite, {content} after {outcome[:70]}"
            print(line)
            if content != b"new data" and (name in holders or contents[name] != b"old data"):
                violations.append("VIOLATION " + line)
        return violations


if __name__ == "__main__":
    run_worker(*sys.argv[2:]) if "--worker" in sys.argv else run_check(find_violations)

"""A library ftruncate times out, and takes effect after the handle's next append: [--control].

--control leaves out the read that renews the view lease before the append.
"""
import os
import threading
import time

from chronicle_support import IS_CONTROL, run_check, start_cluster
from histories_support import LibraryInterface, get_outcome
from support.processes import pause_process


def find_violations() -> list[str]:
    with start_cluster(data_servers=2, metadata_servers=1) as cluster:
        other_client = cluster.start_client("other")
        other_client.open_file("/log", "w").append(b"first")
        client = LibraryInterface(cluster.write_client_config(operation_timeout="2s"))
        handle = client.open_file("/log", os.O_RDWR)
        for _ in range(12):  # After 8 transactions an append sends no write notice.
            client.append_bytes(handle, b".")
            client.sync_file(handle)
        time.sleep(1)
        with pause_process(other_client.process.pid):
            if not IS_CONTROL:
                threading.Timer(1.85, client.read_bytes, (handle, 100, 0)).start()
            print("ftruncate:", get_outcome(client.truncate_file, handle, 0))
            client.append_bytes(handle, b"record")
        time.sleep(1)
        client.close_file(handle)
        content = other_client.read_file("/log")
    return [f"the file has {content!r}"] * (b"\0" in content)


if __name__ == "__main__":
    run_check(find_violations)

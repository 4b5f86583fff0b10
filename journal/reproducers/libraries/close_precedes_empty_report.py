"""A program syncs its file, is stopped for longer than its lease, closes the file successfully and
exits with 0. The file must then replace another. In the control, the program also disconnects."""
import signal
import subprocess
import sys
import time

from library_support import (IS_CONTROL, call_library, connect_client, ctypes, start_cluster,
                             use_file, write_bytes)

if "--worker" in sys.argv:
    client = connect_client("")
    with use_file(client, sys.argv[-1]) as file:
        write_bytes(file, b"new", 0)
        call_library("fsync", file)
        signal.raise_signal(signal.SIGSTOP)
    if IS_CONTROL:
        call_library("disconnect", client)
    ctypes.CDLL(None).exit(0)

refusal_count = 0
with start_cluster() as cluster:
    client = cluster.start_client()
    client.write_file("/state", b"old")
    workers = [subprocess.Popen([sys.executable, *sys.argv, "--worker", f"/{index}"],
                                env=cluster.environment) for index in range(8)]
    time.sleep(15)
    for index, worker in enumerate(workers):
        worker.send_signal(signal.SIGCONT)
        assert worker.wait() == 0
        time.sleep(0.5)
        try:
            client.rename_file(f"/{index}", "/state")
        except OSError:
            refusal_count += 1
print(f"{refusal_count} of 8 renames are refused")
sys.exit(refusal_count > 0)

"""`fsck` reports lagging replicas on a healthy cluster while files are appended to and synced.
With --control, the writers keep their files open but pause during each `fsck`."""
import json
import os
import threading
import time

from harness import Library, log_line
from operator_support import IS_CONTROL, run_reproducer

WRITER_COUNT, RUN_COUNT = int(os.environ.get("WRITER_COUNT", 32)), 8


def append_records(library, path, content, run_event, stop_event):
    handle = library.open_file(path)
    while run_event.wait() and not stop_event.is_set():
        record = os.urandom(100)
        library.write_bytes(handle, record, len(content))
        library.sync_file(handle)
        content.extend(record)
    library.close_file(handle)


def check_fsck(cluster):
    library = Library(cluster.config)
    contents = {f"/log{index}": bytearray() for index in range(WRITER_COUNT)}
    run_event, stop_event = threading.Event(), threading.Event()
    threads = [threading.Thread(target=append_records, args=(library, *item, run_event, stop_event))
               for item in contents.items()]
    for thread in threads:
        thread.start()
    failure_count = 0
    for _ in range(RUN_COUNT):
        run_event.set()
        time.sleep(0.5)
        if IS_CONTROL:
            run_event.clear()
        result = cluster.run_cli("fsck", "--json")
        report = json.loads(result.stdout)
        log_line(result.returncode, report["changing_file_count"], len(report["problems"]),
                 report["problems"][:1])
        failure_count += result.returncode != 0
        assert cluster.is_redundant()
    stop_event.set()
    run_event.set()
    for thread in threads:
        thread.join()
    assert cluster.run_cli("fsck").returncode == 0
    assert not any(cluster.compare_file(*item) for item in contents.items())
    return failure_count == 0, "no failed fsck", f"{failure_count} of {RUN_COUNT}"


run_reproducer(check_fsck, "--data-servers", 8)

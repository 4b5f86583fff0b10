"""Kills other etcd members while one rejoins with an empty, old or rolled-back disk: SEED SECONDS.

After each round, all metadata servers restart, and every closed file must exist.
"""
import concurrent.futures
import contextlib
import itertools
import random
import sys
import threading
import time

from histories_support import run_check, start_cluster


def find_violations():
    generator, deadline = random.Random(int(sys.argv[1])), time.monotonic() + int(sys.argv[2])
    with start_cluster(data_servers=3, metadata_servers=2, snapshot_entries=300) as cluster:
        saved_paths, stop_event, members = [], threading.Event(), cluster.list_nodes("etcd")

        def write_files():
            client = cluster.start_client()
            for index in itertools.count():
                if stop_event.wait(0.03):
                    return
                with contextlib.suppress(OSError):
                    client.write_file(f"/d/{index}", b"saved")
                    saved_paths.append(f"/d/{index}")

        reader = cluster.start_client()
        reader.make_directory("/d")
        threading.Thread(target=write_files, daemon=True).start()
        while time.monotonic() < deadline:
            replaced, lagging, current = generator.sample(members, 3)
            method = generator.choice(["wipe_disk", "restore_disk", "roll_back_disk"])
            killed = generator.choice([[lagging], [current], [lagging, current], [replaced]])
            delay = generator.random() * 1.5
            print(method, replaced, "lagging", lagging, "killed", killed, delay, flush=True)
            cluster.copy_disk(replaced)
            cluster.start_node(replaced)
            cluster.wait_until_etcd_is_healthy()
            time.sleep(1)
            with cluster.isolate_node(lagging):
                time.sleep(2.5)
                getattr(cluster, method)(replaced)
            with concurrent.futures.ThreadPoolExecutor(1) as executor:
                start = executor.submit(cluster.start_node, replaced)
                time.sleep(delay)
                if killed == [replaced]:
                    start.result()
                cluster.kill_nodes(*killed)
                cluster.start_nodes(killed)
            cluster.wait_until_etcd_is_healthy()
            cluster.kill_nodes(*cluster.list_nodes("mds"))
            cluster.start_nodes(cluster.list_nodes("mds"))
            if missing_paths := set(saved_paths) - set(reader.list_directory("/d")):
                return [f"{len(missing_paths)} closed files are missing"]
        stop_event.set()
        print(len(saved_paths), "files")
        return cluster.find_crash_reports()


if __name__ == "__main__":
    run_check(find_violations)

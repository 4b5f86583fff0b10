"""50,000 layouts with uncommitted writes through a drain, two failovers, a kill and a recall."""
import concurrent.futures
import os
import time

from histories_support import LibraryInterface, get_outcome, run_check, start_cluster

CLIENT_COUNT, LAYOUT_COUNT, FILE_COUNT = 25, 50_000, 4


def make_record(index):
    return b"%015d\n" % index * 4


def find_violations():
    with start_cluster(data_servers=6, move_delay="1s", io_threads=1) as cluster, \
            concurrent.futures.ThreadPoolExecutor(100) as executor:
        clients = [LibraryInterface(cluster.config_path) for _ in range(CLIENT_COUNT)]
        start = time.monotonic()

        def log_step(name):
            print(f"{time.monotonic() - start:.0f} s, term {cluster.get_status()['term']}: {name}",
                  flush=True)

        def write_record(index):
            client = clients[index % CLIENT_COUNT]
            handle = client.open_file(f"/file{index % FILE_COUNT}", os.O_WRONLY | os.O_CREAT)
            client.write_bytes(handle, make_record(index), index // FILE_COUNT * 1024)
            return client.close_file, handle

        handles = list(executor.map(write_record, range(LAYOUT_COUNT)))
        log_step("written")
        cluster.run_command("drain", "ds0")
        for _ in range(2):
            cluster.kill_nodes(active := cluster.get_active_metadata_server())
            time.sleep(1.5)
            cluster.start_node(active)
        log_step("failed over")
        recall = cluster.start_command("recall", "/file0")
        cluster.kill_nodes("ds1")
        log_step(f"recall exited with {recall.wait(150)}")
        violations = [outcome for outcome in executor.map(lambda call: get_outcome(*call), handles)
                      if outcome != "ok"]
        log_step("closed")
        reader = cluster.start_client()
        contents = [reader.read_file(f"/file{index}") for index in range(FILE_COUNT)]
        return violations or [
            f"record {index} differs" for index in range(LAYOUT_COUNT)
            if not contents[index % FILE_COUNT].startswith(make_record(index),
                                                           index // FILE_COUNT * 1024)]


if __name__ == "__main__":
    run_check(find_violations)

"""Random restarts, failovers and writes during a merge whose source has a closed port.

At most one disk is lost. All faults end, so every commit must succeed on every mirror.
Usage: merge_fuzzer.py FIRST_SEED SEED_COUNT
"""
import concurrent.futures
import os
import threading
import time

from moves_support import MIB, Trial, run_trials
from support.network import apply_nftables_rules
from support.processes import WaitTimeoutError, wait_until

RECORD_SIZE = 150_000


def run_scenario(trial: Trial) -> None:
    generator = trial.random
    cluster = trial.start_cluster(is_partitionable=True, metadata_servers=2, snapshot_entries=5,
                                  data_servers=generator.choice([3, 4, 4, 5]))
    config_path = cluster.write_client_config(operation_timeout="100s")
    stripe_count = generator.choice([1, 1, 4])
    client = cluster.start_client("writer", config_path)
    file = client.open_file("/file", "w", striping={"stripe_count": stripe_count})
    expected_data = bytearray(os.urandom(4 * MIB))
    file.write(0, bytes(expected_data))
    if has_commit := generator.random() < 0.5:
        file.sync()
        expected_data[:MIB] = os.urandom(MIB)
        file.write(0, bytes(expected_data[:MIB]))

    def get_replica_states() -> dict[str, str]:
        stripe = cluster.run_json_command("layout", "/file")["stripes"][0]
        return dict(zip(stripe["servers"], stripe["states"]))

    def list_in_sync_servers() -> list[str]:
        return [node for node, state in get_replica_states().items() if state == "in_sync"]

    restarted_node, source = list_in_sync_servers()
    time.sleep(1.5)
    cluster.kill_nodes(restarted_node, source)
    cluster.start_node(restarted_node)
    wait_until(lambda: len(set(list_in_sync_servers()) - {source}) == 2, "two are in sync", 30)
    targets = sorted(set(list_in_sync_servers()) - {source})
    port = cluster.read_node_config(source)["listen_address"].split(":")[1]
    apply_nftables_rules(
        "add chain inet partitions closed_port { type filter hook input priority 0; }\n"
        f"add rule inet partitions closed_port tcp dport {port} drop")
    cluster.start_node(source)
    try:
        wait_until(lambda: list_in_sync_servers() == [source], "the merge has started", 8)
    except WaitTimeoutError:
        trial.record_event("no merge")
    trial.record_event(f"{stripe_count=} {has_commit=} {source=} {targets=}")
    stop_event = threading.Event()

    def write_records(sync_interval: int) -> bytes:
        records = bytearray()
        with cluster.start_client("second", config_path).open_file("/file", "w") as second_file:
            while not stop_event.wait(0.2):
                record = os.urandom(RECORD_SIZE)
                second_file.write(4 * MIB + len(records), record)
                records += record
                if len(records) // RECORD_SIZE % sync_interval == 0:
                    second_file.sync()
        return bytes(records)

    pool = concurrent.futures.ThreadPoolExecutor(2)
    trial.stack.callback(stop_event.set)
    sync_interval = generator.choice([0, 3, 1000])
    records_future = pool.submit(write_records, sync_interval) if sync_interval else None
    close_future = pool.submit(file.close) if generator.random() < 0.4 else None
    trial.record_event(f"{sync_interval=} early_close={bool(close_future)}")
    for step in range(generator.randint(1, 3)):
        fault = generator.choice(["both", "both", "one", "source", "failover"]) if step else "both"
        nodes = {"both": targets, "one": [generator.choice(targets)], "source": [source],
                 "failover": [cluster.get_active_metadata_server()]}[fault]
        cluster.kill_nodes(*nodes)
        time.sleep(generator.choice([0, 0, 1, 5]))
        cluster.start_nodes(nodes)
        time.sleep(generator.choice([0, 2, 5.5, 7]))
        trial.record_event(f"{fault} {nodes} {get_replica_states()}")
    last_fault = generator.choice(["none", "open_port", "wipe_source", "wipe_target"])
    trial.record_event(last_fault)
    if last_fault.startswith("wipe"):
        cluster.wipe_disk(node := source if last_fault == "wipe_source" else targets[0])
        cluster.start_node(node)
    if last_fault != "none":
        apply_nftables_rules("flush chain inet partitions closed_port")
    stop_event.set()
    try:
        (close_future or pool.submit(file.close)).result()
        expected_data += records_future.result() if records_future else b""
    finally:
        trial.record_event(f"closed {get_replica_states()}")
    assert cluster.start_client().read_file("/file") == expected_data, "wrong bytes"
    apply_nftables_rules("flush chain inet partitions closed_port")
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0, "repaired", 40)
    cluster.run_command("fsck")
    for node in list_in_sync_servers():
        cluster.kill_nodes(node)
        assert cluster.start_client().read_file("/file") == expected_data, f"without {node}"
        cluster.start_node(node)
        cluster.wait_until_healthy()


if __name__ == "__main__":
    run_trials(run_scenario)

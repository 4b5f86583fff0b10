"""Scenarios with default timeouts: NAME [--control] [OPTIONS]. See FINDS.md."""
import concurrent.futures
import contextlib
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "histories"))
from histories_support import (IS_CONTROL, MIB, LibraryInterface, get_outcome,  # noqa: E402
                               run_check, start_cluster)
from support.network import apply_nftables_rules  # noqa: E402
from support.processes import wait_until  # noqa: E402


def get_replica_states(cluster):
    stripe = cluster.run_json_command("layout", "/d/file")["stripes"][0]
    return dict(zip(stripe["servers"], stripe["states"]))


def log_states(cluster, label):
    print(time.strftime("%T"), label, get_replica_states(cluster), "degraded_stripe_count",
          cluster.get_status()["degraded_stripe_count"], flush=True)


def create_unmerged_replica(cluster):
    """Kills both mirrors under a writer, and restarts one. No disk loses data."""
    cluster.start_client().make_directory("/d", stripe_count=1)
    file, data = cluster.start_client("writer").open_file("/d/file", "w"), os.urandom(4 * MIB)
    file.write(0, data[:2 * MIB])
    file.sync()
    file.write(2 * MIB, data[2 * MIB:])
    time.sleep(2)
    first, absent = get_replica_states(cluster)
    if "--one-outage" in sys.argv:
        cluster.kill_nodes(absent)
    else:
        cluster.kill_nodes(first, absent)
        cluster.start_node(first)
    wait_until(lambda: [state for node, state in get_replica_states(cluster).items()
                        if node != absent] == ["in_sync"] * 2, "two other replicas are in sync")
    log_states(cluster, f"without {absent}")
    return file, data, absent


def check_file(cluster, file, data):
    log_states(cluster, "before the read")
    reader = cluster.start_client("reader")
    outcomes = {"read": get_outcome(reader.read_file, "/d/file")}
    log_states(cluster, "before the close")
    outcomes["close"] = get_outcome(file.close)
    log_states(cluster, "after the close")
    if outcomes["close"] == "ok":
        assert reader.read_file("/d/file") == data
    else:
        time.sleep(5)
        log_states(cluster, f"size {reader.get_size('/d/file')}")
    return [f"{call}: {outcome}" for call, outcome in outcomes.items() if outcome != "ok"]


def close_port(cluster, node):
    port = cluster.read_node_config(node)["listen_address"].split(":")[1]
    verdict = "reject with tcp reset" if "--reject" in sys.argv else "drop"
    if "--peers" in sys.argv:
        group_ids = ", ".join(str(cluster.get_group_id(peer)) for peer in cluster.list_nodes("ds"))
        verdict = f"ct mark {{ {group_ids} }} {verdict}"
    apply_nftables_rules("table inet closed_port {\nchain input {\n"
                         "type filter hook input priority 0;\n"
                         f"tcp dport {port} {verdict}\n}}\n}}")


def merge_unreachable_mirror():
    """The absent mirror returns with a closed port; its outgoing connections work."""
    with start_cluster(metadata_servers=1) as cluster:
        file, data, absent = create_unmerged_replica(cluster)
        if "--sync" in sys.argv:  # The absent mirror then has no uncommitted batch.
            file.sync()
            file.write(len(data), b"tail")
            data += b"tail"
        if not IS_CONTROL:
            close_port(cluster, absent)
        cluster.start_node(absent)
        cluster.wait_for_server_state(absent, "up")
        time.sleep(5)
        return check_file(cluster, file, data)


def restart_unreachable_mirror():
    """One mirror restarts with a closed port. --failover also restarts the metadata server."""
    with start_cluster(metadata_servers=1) as cluster:
        cluster.start_client().make_directory("/d", stripe_count=1)
        file, data = cluster.start_client("writer").open_file("/d/file", "w"), os.urandom(4 * MIB)
        file.write(0, data)
        time.sleep(2)
        node = next(iter(get_replica_states(cluster)))
        nodes = [node] + ["mds0"] * ("--failover" in sys.argv)
        cluster.kill_nodes(*nodes)
        close_port(cluster, node)
        cluster.start_nodes(nodes)
        time.sleep(5)
        return check_file(cluster, file, data)


def drain_returned_mirror():
    """The absent mirror is drained while it is away, or (--other) an available one is."""
    with start_cluster(metadata_servers=1) as cluster:
        file, data, absent = create_unmerged_replica(cluster)
        node = next(iter(get_replica_states(cluster))) if "--other" in sys.argv else absent
        drain = cluster.start_command("drain", node, "--wait")
        for _ in range(24):
            time.sleep(5)
            log_states(cluster, f"draining {node}")
            if drain.poll() is not None:
                break
        else:
            output = cluster.get_client_log_path("drain").read_text()
            print(cluster.run_command("status", check=False).stdout)
            file.close()
            time.sleep(10)
            log_states(cluster, f"after the close, exit status {drain.poll()}")
            return [f"the drain of {node} has not ended after 120 s: {output[-400:]}"]
        cluster.kill_nodes(node)
        cluster.run_command("remove", node)
        return check_file(cluster, file, data)


def lose_merge_source():
    """The absent mirror returns, and dies while it is the only replica in sync."""
    with start_cluster(metadata_servers=1) as cluster:
        file, data, absent = create_unmerged_replica(cluster)
        close_port(cluster, absent)  # Extends the merge.
        cluster.start_node(absent)
        wait_until(lambda: get_replica_states(cluster)[absent] == "in_sync", f"{absent} is in sync")
        cluster.kill_nodes(absent)
        return check_file(cluster, file, data)


def run_new_job(cluster):
    def write_output():
        cluster.start_client("job").write_file("/output", b"saved")
    return get_outcome(write_output)


def hand_over_to_unreachable_standby():
    """A standby and one client lose the client network while no other client has a lease."""
    with start_cluster(metadata_servers=2) as cluster, contextlib.ExitStack() as stack:
        active = cluster.get_active_metadata_server()
        standby, = set(cluster.list_nodes("mds")) - {active}
        local_client = cluster.start_client("local")
        local_client.write_file("/file", b"saved")
        cluster.get_group_id("job")
        stack.enter_context(cluster.firewall.partition([standby], ["job"]))
        stack.enter_context(cluster.firewall.partition(
            ["local"], [active, standby] if IS_CONTROL else [active]))
        concurrent.futures.ThreadPoolExecutor(1).submit(local_client.read_file, "/file")
        time.sleep(30)
        violations = []
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            outcome = run_new_job(cluster)
            print(time.strftime("%T"), active, "->", cluster.get_active_metadata_server(), outcome)
            if outcome == "ok":
                break
            violations.append(outcome)
        return violations


def connect_to_isolated_leader():
    """New library clients reach only the standbys."""
    with start_cluster(metadata_servers=2) as cluster:
        config = cluster.read_node_config(cluster.get_active_metadata_server())
        port = config["listen_address"].split(":")[1]
        if not IS_CONTROL:
            apply_nftables_rules("table inet closed_port {\nchain output {\n"
                                 "type filter hook output priority 0;\n"
                                 f"meta skgid {os.getgid()} tcp dport {port} drop\n}}\n}}\n")
        outcomes = []
        for _ in range(6):
            outcomes.append(get_outcome(LibraryInterface, cluster.config_path))
            print(time.strftime("%T"), outcomes[-1])
            if outcomes[-1] == "ok":
                return []
        return outcomes


if __name__ == "__main__":
    run_check(globals()[sys.argv[1]])

"""Runs one fault scenario with default timeouts: NAME [--control] [OPTION...].

Needs root, LEASEFS_BUILD, and the directory ../histories in PYTHONPATH.
Exits with 1 if the bug shows, and with 2 if the set-up failed.
"""
import contextlib
import os
import signal
import subprocess
import sys
import time

from histories_support import IS_CONTROL, MIB, get_outcome, run_check, start_cluster
from cluster.restores import list_stripe_servers
from support.cluster import get_server_status


def get_option(name, default):
    return next((word.split("=")[1] for word in sys.argv if word.startswith(f"--{name}=")), default)


def print_layout(cluster, label):
    print(label, cluster.run_json_command("layout", "/file")["stripes"][0], "degraded",
          cluster.get_status()["degraded_stripe_count"], flush=True)


def check_close(client, file, data):
    start = time.monotonic()
    outcome = get_outcome(file.close)
    print(f"close took {time.monotonic() - start:.1f} s")
    if outcome != "ok":
        return [f"expected a successful close, got {outcome}"]
    return [] if client.read_file("/file") == data else ["the file has wrong bytes"]


def open_written_file(cluster):
    client, data = cluster.start_client(), os.urandom(4 * MIB)
    return client, client.open_file("/file", "w", striping={"stripe_count": 1}), data


def snapshot_disk(cluster, node):
    path = cluster.get_disk_path(node)
    subprocess.run(["cp", "-a", path, f"{path}.old"], check=True)


def refill_mirror():
    """A mirror has been refilled and has every batch. It pauses, and its peer dies for good.

    --control restarts it with its disk in place of the refill. --no-pause leaves the pause out.
    """
    with start_cluster(data_servers=2, metadata_servers=1) as cluster:
        client, file, data = open_written_file(cluster)
        refilled, peer = "ds0", "ds1"
        (cluster.kill_nodes if IS_CONTROL else cluster.wipe_disk)(refilled)
        for node in (refilled, "ds2", "ds3"):
            cluster.start_node(node)
            cluster.wait_until_healthy()
        file.write(0, data)
        if "--committed" in sys.argv:
            file.sync()
        time.sleep(12)
        assert cluster.has_bytes_on_disk(refilled, data[:64])
        print_layout(cluster, "refilled")
        # The partition stands for a copy that takes a few seconds.
        with cluster.partition_from_group(peer, "ds"):
            if "--no-pause" not in sys.argv:
                cluster.pause_node(refilled)
                cluster.wait_for_server_state(refilled, "down")
            time.sleep(0.5)
            cluster.kill_nodes(peer)
        os.kill(cluster.get_pid(refilled), signal.SIGCONT)
        time.sleep(5)
        print_layout(cluster, "resumed")
        if "--committed" in sys.argv:
            print("readable:", cluster.start_client().read_file("/file") == data)
            time.sleep(45)
            print_layout(cluster, "after repair_delay")
            count = cluster.get_status()["degraded_stripe_count"]
            file.close()
            cluster.wait_until_healthy()
            return ["saved data had one copy until its idle writer closed"] * (count > 0)
        if "--remove" in sys.argv:
            for command in ("drain", "remove"):
                print(command, cluster.run_command(command, peer, check=False))
                time.sleep(15)
        return check_close(client, file, data)


def roll_back_last_mirror():
    """The intact mirror stops first, and returns after the other one has got an old disk."""
    with start_cluster(metadata_servers=1) as cluster:
        client, file, data = open_written_file(cluster)
        old, intact = list_stripe_servers(cluster, "/file")[0]
        snapshot_disk(cluster, old)
        file.write(0, data)
        time.sleep(2)
        assert cluster.has_bytes_on_disk(intact, data[:64])
        cluster.pause_node(old)
        cluster.kill_nodes(intact)
        time.sleep(0.7)
        cluster.kill_nodes(old)
        if not IS_CONTROL:
            (cluster.wipe_disk if "--empty" in sys.argv else cluster.restore_disk)(old)
        time.sleep(2)
        cluster.start_node(old)
        time.sleep(5)
        print_layout(cluster, f"without {intact}")
        cluster.start_node(intact)
        cluster.wait_until_healthy()
        time.sleep(1)
        return check_close(client, file, data)


def heal_isolated_leader():
    """The active metadata server reaches only etcd for --seconds. --control never heals."""
    with start_cluster() as cluster, contextlib.ExitStack() as stack:
        files = [cluster.start_client().open_file(f"/{index}", "w") for index in range(10)]
        for file in files:
            file.write(0, b"uncommitted")
        active = cluster.get_active_metadata_server()
        stack.enter_context(
            cluster.firewall.partition([active], ["client", *cluster.list_nodes("ds")]))
        time.sleep(float(get_option("seconds", 12)))
        if not IS_CONTROL:
            stack.close()
        time.sleep(15)
        outcomes = [get_outcome(file.close) for file in files]
        print(active, cluster.get_active_metadata_server(), cluster.read_log(active)[-600:])
        return [f"expected a successful close, got {text}" for text in outcomes if text != "ok"]


def start_live_snapshot():
    """A snapshot of a running server's directory registers first after a failover.

    --control restarts the server after the snapshot.
    """
    with start_cluster(data_servers=3, metadata_servers=1) as cluster:
        address = cluster.read_node_config("ds0")["listen_address"]
        time.sleep(3)
        snapshot_disk(cluster, "ds0")
        if IS_CONTROL:
            cluster.stop_node("ds0")
            cluster.start_node("ds0")
        cluster.wait_until_healthy()
        data = os.urandom(8 * MIB)
        cluster.start_client().write_file("/file", data)
        cluster.stop_node("mds0")
        cluster.pause_node("ds0")
        cluster.start_command(
            "data-server", "--config", cluster.directory / "ds0/config.toml", "--data-dir",
            f"{cluster.get_disk_path('ds0')}.old", "--listen-address", "127.0.0.1:19731",
            "--metrics-address", "127.0.0.1:19732")
        cluster.start_node("mds0")
        time.sleep(3)
        os.kill(cluster.get_pid("ds0"), signal.SIGCONT)
        cluster.wait_until_healthy()
        time.sleep(2)
        print(cluster.read_log("ds0")[-300:], cluster.start_client().read_file("/file") == data)
        actual = get_server_status(cluster.get_status(), "ds0")["address"]
        return [] if actual == address else [f"expected ds0 at {address}, got {actual}"]


def rebalance_to_isolated_target():
    """A new server reaches no other data server. Counts the moves between the old ones."""
    with start_cluster(metadata_servers=1) as cluster:
        client, nodes = cluster.start_client(), cluster.list_nodes("ds")
        paths = [f"/{index}" for index in range(20)]
        for path in paths:
            client.write_file(path, os.urandom(4 * MIB), striping={"stripe_count": 1})
        cluster.run_command("rebalance", "--wait")
        cluster.start_node("ds4")
        cluster.wait_until_healthy()

        def list_placements():
            return [set(list_stripe_servers(cluster, path)[0]) & set(nodes) for path in paths]

        with cluster.firewall.partition(["ds4"], [] if IS_CONTROL else nodes):
            previous, move_count = list_placements(), 0
            process = cluster.start_command("rebalance", "--wait")
            for step in range(18):
                time.sleep(5)
                current = list_placements()
                move_count += sum(len(new - old) for new, old in zip(current, previous))
                previous = current
                print(step, move_count, process.poll(), end="; ")
                if process.poll() is not None:
                    break
            print(cluster.get_client_log_path("rebalance").read_text()[-400:])
        return [f"{move_count} moves between balanced servers"] * (move_count > 16)


def drain_at_low_rate():
    """A healthy drain with --rate must not report a stalled target."""
    with start_cluster(data_servers=8, metadata_servers=1) as cluster:
        client = cluster.start_client()
        for index in range(int(get_option("files", 48))):
            client.write_file(f"/{index}", os.urandom(int(get_option("mib", 8)) * MIB),
                              striping={"stripe_count": 1})
        start = time.monotonic()
        cluster.run_command("drain", "ds0", "--wait", "--rate", get_option("rate", "1M"))
        print(f"the drain took {time.monotonic() - start:.1f} s")
        return [line for line in cluster.read_log("mds0").splitlines() if "copies nothing" in line]


def rebalance_beside_writer():
    """24 healthy targets share two sources, which a writer throttles. --control has no writer."""
    with start_cluster(data_servers=2, metadata_servers=1) as cluster:
        client, file, data = open_written_file(cluster)
        for index in range(60):
            client.write_file(f"/{index}", os.urandom(8 * MIB), striping={"stripe_count": 1})
        for index in range(2, 26):
            cluster.start_node(f"ds{index}")
        cluster.wait_until_healthy()
        process, start = cluster.start_command("rebalance", "--wait"), time.monotonic()
        while process.poll() is None and time.monotonic() - start < 55:
            if not IS_CONTROL:
                file.write(0, data[:MIB])
                file.sync()
            time.sleep(0.05)
        stripes = [cluster.run_json_command("layout", f"/{index}")["stripes"][0]
                   for index in range(60)]
        print(cluster.get_client_log_path("rebalance").read_text()[-130:],
              sum(stripe["states"].count("retired") for stripe in stripes), "retired replicas")
        lines = [line for line in cluster.read_log("mds0").splitlines() if "copies nothing" in line]
        return [f"{len(lines)} reports of healthy targets: {lines[0]}"] if lines else []


def operate_on_retained_replicas():
    """Commits and operator commands while a retired replica is retained. --move drains a mirror."""
    with start_cluster(data_servers=5, metadata_servers=1) as cluster:
        client, file, data = open_written_file(cluster)
        old, intact = list_stripe_servers(cluster, "/file")[0]
        snapshot_disk(cluster, old)
        file.write(0, data)
        time.sleep(2)
        cluster.pause_node(intact)
        cluster.restore_disk(old)
        time.sleep(3)
        cluster.start_node(old)
        time.sleep(5)
        os.kill(cluster.get_pid(intact), signal.SIGCONT)
        cluster.wait_until_healthy()
        print_layout(cluster, f"old {old}, intact {intact}")
        commands = [["fsck"], ["scrub", "--wait"], ["rebalance", "--wait"]]
        for command in commands + [["drain", old, "--wait"]] * ("--move" in sys.argv):
            result = cluster.run_command(*command, check=False, timeout=60)
            print(command, result.returncode, result.stdout[-200:], result.stderr[-200:])
        print_layout(cluster, "before the failover")
        if not IS_CONTROL:
            cluster.stop_node("mds0")
            cluster.start_node("mds0")
        cluster.wait_until_healthy()
        time.sleep(3)
        print_layout(cluster, "after the failover")
        return check_close(client, file, data)


def isolate_leaders_in_turn():
    """A lock and uncommitted writes must survive two handovers. --both isolates a standby too."""
    with start_cluster() as cluster:
        client, file, data = open_written_file(cluster)
        other = cluster.start_client().open_file("/file", "w")
        file.lock()
        file.write(0, data)
        for _ in range(2):
            status, start = cluster.get_status(), time.monotonic()
            active = status["active_metadata_server"]
            standbys = [node for node in cluster.list_nodes("mds") if node != active]
            peers = ["client", *cluster.list_nodes("ds")]
            with cluster.firewall.partition([active], peers), cluster.firewall.partition(
                    standbys[:"--both" in sys.argv], peers[:-1]):
                outcome = get_outcome(other.lock, False)
                print(f"{time.monotonic() - start:.1f} s: {outcome}",
                      status["term"], cluster.get_status()["term"])
                if not outcome.startswith("EAGAIN"):
                    return [f"expected EAGAIN from the second lock, got {outcome}"]
        return check_close(client, file, data)


if __name__ == "__main__":
    run_check(globals()[sys.argv[1]])

"""Rebalances and drains on servers of random sizes, with restarts, maintenance and failovers.

Usage: rebalance_fuzzer.py FIRST_SEED SEED_COUNT
"""
import os
import subprocess
import time

from moves_support import MIB, Trial, run_trials


def run_scenario(trial: Trial) -> None:
    generator = trial.random
    server_count = generator.choice([3, 4, 5])
    cluster = trial.start_cluster(data_servers=server_count, metadata_servers=2, repair_delay="2s")

    def mount_disk(node: str, size_mib: int) -> None:
        (path := cluster.directory / node / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}M,mode=700", "tmpfs", path],
                       check=True)
        trial.stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        cluster.reconfigure_node(node, data_dir=[str(path)])

    def list_placements() -> list[list[list[str]]]:
        return [[sorted(stripe["servers"])
                 for stripe in cluster.run_json_command("layout", path)["stripes"]]
                for path in contents]

    def record_usage(step: str) -> None:
        servers = cluster.get_status()["data_servers"]
        trial.record_event(f"{step} {[server['logical_bytes'] // MIB for server in servers]}")

    for node in cluster.list_nodes("ds"):
        mount_disk(node, 160)
    client = cluster.start_client()
    contents = {f"/file{index}": os.urandom(generator.choice([1, 3, 9]) * MIB + index)
                for index in range(16)}
    mirror_counts = generator.choice([[2], [2], [3], [1, 2, 3]])
    for path, data in contents.items():
        client.write_file(path, data, striping={"stripe_count": generator.choice([0, 1, 2, 7]),
                                                "mirror_count": generator.choice(mirror_counts)})
    sizes_mib = generator.choice([[2000], [600], [2000, 2000], [2000, 64], [2000, 400]])
    for index, size_mib in enumerate(sizes_mib):
        cluster.start_node(node := f"ds{server_count + index}")
        mount_disk(node, size_mib)
    record_usage(f"{mirror_counts=} {sizes_mib=}")
    for operation in (["rebalance"], ["drain", "ds0"]):
        cluster.run_command(*operation, "--rate", "2M")
        for _ in range(generator.randint(0, 3)):
            time.sleep(generator.random())
            node = generator.choice([f"ds{server_count}", generator.choice(
                cluster.list_nodes("ds")), cluster.get_active_metadata_server()])
            if node.startswith("ds") and generator.random() < 0.5:
                cluster.run_command("maintenance", node, "--duration", "20s")
            cluster.kill_nodes(node)
            time.sleep(outage_seconds := generator.choice([0, 1, 4]))
            cluster.start_node(node)
            trial.record_event(f"{node} {outage_seconds}s")
        cluster.wait_until_healthy()
        cluster.run_command(*operation, "--rate", "100M", "--wait", timeout=90)
        record_usage(operation[0])
        if operation == ["rebalance"]:
            placements = list_placements()
            cluster.run_command("rebalance", "--wait", timeout=90)
            assert list_placements() == placements, "a second rebalance has moved replicas"
    cluster.run_command("fsck")
    cluster.kill_nodes("ds0")
    for path, data in contents.items():
        assert client.read_file(path) == data, f"wrong bytes in {path}"
    cluster.run_command("fsck")


if __name__ == "__main__":
    run_trials(run_scenario)

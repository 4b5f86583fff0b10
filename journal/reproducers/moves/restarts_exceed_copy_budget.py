"""Counts the concurrent copies of a drain after each restart of its only target.

Usage: restarts_exceed_copy_budget.py FIRST_SEED SEED_COUNT
"""
import os
import time

from moves_support import MIB, Trial, run_trials


def run_scenario(trial: Trial) -> None:
    cluster = trial.start_cluster(data_servers=2, metadata_servers=1)
    client, data = cluster.start_client(), os.urandom(4 * MIB)
    paths = [f"/file{index}" for index in range(60)]
    for path in paths:
        client.write_file(path, data, striping={"stripe_count": 1})
    cluster.start_node("ds2")
    cluster.wait_until_healthy()
    cluster.run_command("drain", "ds0", "--rate", "100K")
    for _ in range(4):
        time.sleep(2)
        trial.record_event("copy count " + str(sum(
            cluster.run_json_command("layout", path)["stripes"][0]["states"].count("syncing")
            for path in paths)))
        cluster.stop_node("ds2")
        cluster.start_node("ds2")
    cluster.run_command("drain", "ds0", "--rate", "100M", "--wait")


if __name__ == "__main__":
    run_trials(run_scenario)

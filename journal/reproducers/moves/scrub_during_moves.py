"""`scrub --wait` must succeed while a drain deletes intact replicas.

Usage: scrub_during_moves.py FIRST_SEED SEED_COUNT
"""
import os

from moves_support import MIB, Trial, run_trials


def run_scenario(trial: Trial) -> None:
    cluster = trial.start_cluster(data_servers=4, metadata_servers=1)
    client = cluster.start_client()
    for index in range(60):
        client.write_file(f"/file{index}", os.urandom(MIB))
    for node in cluster.list_nodes("ds") * 2:
        cluster.run_command("drain", node)
        for _ in range(3):
            result = cluster.run_json_command("scrub", "--wait")
            trial.record_event(str([value for key, value in result.items() if "count" in key]))
        cluster.run_command("undrain", node)
    trial.record_event(str(result))
    for node in cluster.list_nodes("ds"):
        assert "is damaged" not in cluster.read_log(node), f"{node} logs damage"


if __name__ == "__main__":
    run_trials(run_scenario)

"""One data server fails permanently, and a second one stops for maintenance during the repair.

Usage: repair_fuzzer.py FIRST_SEED SEED_COUNT
"""
import time

from moves_support import MIB, Trial, run_trials
from cluster.workloads import ExpectedFiles


def run_scenario(trial: Trial) -> None:
    generator = trial.random
    cluster = trial.start_cluster(data_servers=6, metadata_servers=2, repair_delay="1s",
                                  mirrors=generator.choice([2, 3]))
    files = ExpectedFiles(cluster).write_files(count=6, size=12 * MIB + 1)
    failed_node, stopped_node, drained_node = generator.sample(cluster.list_nodes("ds"), 3)
    drained_node = generator.choice([failed_node, drained_node])
    cluster.run_command("drain", drained_node, "--rate", "200K")
    time.sleep(1)
    cluster.run_command("maintenance", stopped_node, "--duration", "1h")
    cluster.kill_nodes(stopped_node)
    time.sleep(generator.choice([0, 2]))
    cluster.kill_nodes(failed_node)
    if has_failover := generator.random() < 0.5:
        cluster.kill_nodes(cluster.get_active_metadata_server())
    trial.record_event(f"{failed_node=} {stopped_node=} {drained_node=} {has_failover=}")
    time.sleep(generator.choice([1, 6]))
    report = cluster.run_json_command("fsck", check=False)
    assert "no data server has" not in str(report), report
    cluster.start_node(stopped_node)
    cluster.run_command("drain", drained_node, "--rate", "100M", "--wait", timeout=60)
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0, "repaired", 30)
    cluster.run_command("fsck")
    cluster.kill_nodes(stopped_node)
    files.verify_files()


if __name__ == "__main__":
    run_trials(run_scenario)

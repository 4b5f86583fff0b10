"""The weights and rate limits of `leasefs qos`."""

import os
import subprocess
import time

import pytest

from support.processes import wait_until

MIB = 1 << 20
# What an idle limit saves up, and some slack. No load can make a limited transfer shorter.
BURST_SECONDS = 0.5


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(data_servers=2)


def list_rules(cluster):
    return {rule["name"]: (rule["weight"], rule["max_rate_bytes"])
            for rule in cluster.run_json_command("qos", "show")["rules"]}


def start_in_job(cluster, job, *command):
    return cluster.start_process(command, "job", env={"PATH": os.defpath, "SLURM_JOB_ID": job})


def test_rules_are_merged_and_survive_a_failover(cluster):
    cluster.run_command("qos", "set", "--user", "root", "--weight", 4)
    cluster.run_command("qos", "set", "--job", 17, "--max-rate", "10M")
    cluster.run_command("qos", "set", "--job", 17, "--weight", 2)
    cluster.kill_nodes(cluster.get_active_metadata_server())
    assert list_rules(cluster) == {"root": (4, None), "17": (2, 10 * MIB)}
    cluster.run_command("qos", "set", "--job", 17, "--weight", 1, "--max-rate", 0)
    for flags, message in ((["--job", 17, "--weight", 0], "weight 0 is outside 1 to 1000"),
                           (["--job", 17, "--max-rate", 100], "below the minimum"),
                           (["--job", "", "--weight", 2], "the job name has 0 bytes"),
                           (["--job", 17], "--weight"), (["--weight", 2], "--job")):
        result = cluster.run_command("qos", "set", *flags, check=False)
        assert result.returncode != 0 and message in result.stderr
    assert list_rules(cluster) == {"root": (4, None)}


def test_limit_of_a_user_covers_the_reads_and_writes_of_all_clients(cluster):
    size, rate = 4 * MIB, 4 * MIB
    cluster.run_command("qos", "set", "--user", os.geteuid(), "--max-rate", rate)
    for flags in [], ["--mount", cluster.mount().path]:
        start_time = time.monotonic()
        result = cluster.run_json_command("bench", "checkpoint", "--clients", 4, "--size", size,
                                          "--pattern", "strided", "--record-size", 4096, *flags)
        assert result["verified"]
        assert result["stall_s"] > size / rate - BURST_SECONDS
        assert time.monotonic() - start_time > 2 * size / rate - BURST_SECONDS


def test_limited_job_delays_no_other_and_resumes_without_its_limit(cluster):
    cluster.run_command("qos", "set", "--job", 17, "--max-rate", "64K")
    path = cluster.mount().path
    command = ["dd", "if=/dev/urandom", "bs=1M", "count=32", "iflag=fullblock"]
    limited = start_in_job(cluster, "17", *command, f"of={path}/limited")
    wait_until((path / "limited").exists, "the limited job has started")
    assert start_in_job(cluster, "18", *command, f"of={path}/other").wait(timeout=120) == 0
    with pytest.raises(subprocess.TimeoutExpired):
        limited.wait(timeout=1)
    cluster.run_command("qos", "set", "--job", 17, "--max-rate", 0)
    assert limited.wait(timeout=120) == 0
    assert (path / "limited").stat().st_size == 32 * MIB

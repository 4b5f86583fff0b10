"""What the holder of a key can see."""

from pathlib import Path

import pytest

from cluster.test_user_keys import USER, write_user_config
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import wait_until


def test_per_user_key_sees_only_the_activity_of_its_user(cluster: Cluster) -> None:
    config_path = write_user_config(cluster, USER.pw_uid)
    cluster.environment["SLURM_JOB_ID"] = "other"
    cluster.run_command("mkdir", "/directory")
    cluster.environment["SLURM_JOB_ID"] = "own"
    cluster.run_command("stat", "/directory", "--config", config_path)

    def list_jobs(*arguments: str | Path) -> set[str]:
        sample = cluster.run_json_command("top", "--by=job", "--count=1", "--interval=1ms",
                                          *arguments)
        return {row["job"] for row in sample["jobs"]}

    wait_until(lambda: list_jobs() >= {"own", "other"}, "both jobs have reported")
    assert "other" not in list_jobs("--config", config_path)
    cluster.run_command("stat", "/directory", "--config", config_path)
    wait_until(lambda: list_jobs("--config", config_path) == {"own"}, "the user sees its job")


@pytest.mark.parametrize("job", ["", "shared:1"])
def test_per_user_key_sees_only_its_part_of_a_shared_job(cluster: Cluster, job: str) -> None:
    config_path = write_user_config(cluster, USER.pw_uid)
    cluster.environment["SLURM_JOB_ID"] = job
    cluster.mount().path.chmod(0o777)

    def get_written_bytes(*arguments: str | Path) -> dict[str, int]:
        sample = cluster.run_json_command("top", "--by=job", "--count=1", "--interval=1ms",
                                          *arguments)
        return {row["job"]: row["written_bytes"] for row in sample["jobs"]}

    cluster.run_command("put", "-", "/first", input="x" * MIB)
    cluster.run_command("put", "-", "/own", "--config", config_path, input="x" * MIB)
    cluster.run_command("put", "-", "/last", input="x" * MIB)
    wait_until(lambda: get_written_bytes().get(job) == 3 * MIB, "both users have reported")
    assert get_written_bytes("--config", config_path) == {job: MIB}


@pytest.mark.parametrize("arguments",
                         [("status", "--clients"), ("top", "--by=client", "--count=1")])
def test_per_user_key_does_not_list_clients(cluster: Cluster, arguments: tuple[str, ...]) -> None:
    config_path = write_user_config(cluster, USER.pw_uid)
    cluster.run_command(*arguments)
    cluster.run_command("status", "--config", config_path)
    assert "per-user key" in cluster.run_command(*arguments, "--config", config_path,
                                                 check=False).stderr

"""docs/monitoring.md: a per-user key "reads only that user's rows". A variant of 80e3545.
Trigger: root and the key's user both write outside a job, so they share the row of the empty job.
Control: root has its own SLURM_JOB_ID.
Expected: the key sees its own 1 MiB after each write of root.
Got: no row if root has reported last, and otherwise root's bytes too.
"""
import os
import pathlib
import time

from commands_support import IS_CONTROL, MIB, run_check


def check_promise(environment):
    directory = pathlib.Path(environment.cluster.directory)
    assert environment.run_cli("keygen", "--dir", directory, "--user", "65534").returncode == 0
    config_path = directory / "confined.toml"
    config_path.write_text((directory / "user.toml").read_text().replace(
        "client.key", "user-65534.key"))
    environment.root.chmod(0o1777)
    results = []
    for index, (is_confined, size_mib) in enumerate([(False, 8), (True, 1), (False, 8)]):
        os.environ["SLURM_JOB_ID"] = "other" if IS_CONTROL and not is_confined else ""
        environment.get_json("put", "-", f"/file{index}", input="x" * size_mib * MIB,
                             *(("--config", config_path) if is_confined else ()))
        time.sleep(3)  # The mount's report has arrived by then.
        rows = environment.get_json("top", "--by=job", "--count=1", "--interval=1ms",
                                    "--config", config_path)["jobs"]
        results.append([row["written_bytes"] // MIB for row in rows])
    return results == [[], [1], [1]], "[[], [1], [1]] MiB", results


run_check(check_promise)

"""`cp` and `get` copy a crashed writer's hole as zeros if the surviving writer has overwritten
as many bytes."""
import json
import os
from exits_support import IS_CONTROL, add_mount, run_script, start_cluster
from harness import MIB, format_result, log_line, run_command, wait_until


def check_copies():
    with start_cluster("--lease", "3s") as cluster:
        (first, daemon), (second, _) = add_mount(cluster, "first"), add_mount(cluster, "second")
        survivor = os.open(f"{second}/new", os.O_RDWR | os.O_CREAT)
        os.pwrite(survivor, os.urandom(MIB), 2 * MIB)
        for _ in range(1 if IS_CONTROL else 2):
            os.pwrite(survivor, os.urandom(MIB), 0)
            os.fsync(survivor)
        victim = os.open(f"{first}/new", os.O_RDWR)
        os.pwrite(victim, b"L" * MIB, MIB)
        daemon.kill()
        try:
            os.close(victim)
        except OSError:
            pass
        os.close(survivor)
        assert (
            wait_until(
                lambda: json.loads(cluster.run_cli("stat", "--json", "/new").stdout).get(
                    "may_be_incomplete"
                ),
                30,
            )
            is not None
        )
        has_bug, local = False, f"{cluster.directory}/local"
        for name, result, path in [
            ("cp", run_command("cp", f"{second}/new", f"{second}/copy"), f"{second}/copy"),
            ("get", cluster.run_cli("get", "/new", local), local),
        ]:
            has_zeros = result.returncode == 0 and open(path, "rb").read()[MIB:2 * MIB] == bytes(
                MIB
            )
            log_line(name, format_result(result), f"{has_zeros=}")
            has_bug |= has_zeros
        return has_bug


run_script(check_copies)

"""Shared code of the operator reproducers. PYTHONPATH must contain HARNESS."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

from harness import BINARY, wait_until
from restore_support import OperatedCluster, require_success

IS_CONTROL = "--control" in sys.argv


class OperatorCluster(OperatedCluster):
    """A local cluster that also owns servers started outside `leasefs cluster`."""

    def __init__(self, *arguments, **options):
        self.extra_processes = []
        super().__init__(*arguments, **options)

    def destroy_cluster(self):
        for process in self.extra_processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        super().destroy_cluster()

    def spawn_server(self, log_name, *arguments):
        with open(f"{self.directory}/{log_name}.log", "a") as log:
            process = subprocess.Popen([BINARY, *arguments], stdout=log, stderr=log,
                                       start_new_session=True)
        self.extra_processes.append(process)
        return process

    def get_config_path(self, name):
        return f"{self.directory}/{name}/config.toml"

    def read_option(self, name, key):
        with open(self.get_config_path(name)) as config:
            return next(json.loads(line.split("=", 1)[1]) for line in config
                        if line.startswith(key + " "))

    def write_option(self, name, key, value):
        with open(self.get_config_path(name)) as config:
            lines = [line for line in config if not line.startswith(key + " ")]
        with open(self.get_config_path(name), "w") as config:
            config.write("".join(lines) + f"\n{key} = {json.dumps(value)}\n")

    def get_json(self, *arguments, **options):
        return json.loads(require_success(self.run_cli(*arguments, "--json", **options)).stdout)

    def get_server(self, name):
        return next(s for s in self.get_status()["data_servers"] if s["name"] == name)

    def is_redundant(self):
        """The condition of docs/operations.md for restarting or replacing the next server."""
        status = self.get_status()
        return (bool(status) and status["degraded_stripe_count"] == 0
                and all(server["state"] != "down" for server in status["data_servers"]))

    def wait_until_redundant(self, timeout=40):
        return wait_until(self.is_redundant, timeout, 0.1) is not None

    def set_operation_timeout(self, timeout):
        with open(self.config, "a") as config:
            config.write(f'\noperation_timeout = "{timeout}"\n')


def run_reproducer(check, *cluster_options):
    """Exits with 0 or 1 by `check(cluster)` = (holds, expected, got); with 2 on an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = tempfile.mkdtemp(prefix="leasefs-operator-", dir="/var/tmp")
    os.chmod(directory, 0o755)
    try:
        with OperatorCluster(f"{directory}/cluster", create=False) as cluster:
            OperatorCluster(cluster.directory, "--io-threads", 1, *cluster_options)
            holds, expected, got = check(cluster)
    except Exception:
        traceback.print_exc()
        print("expected a complete set-up, got an exception", flush=True)
        holds = None
    finally:
        if not os.environ.get("KEEP_DATA"):
            shutil.rmtree(directory, ignore_errors=True)
    if holds is None:
        os._exit(2)
    print(f"expected {expected}, got {got}", flush=True)
    os._exit(0 if holds else 1)

"""Promise OP3: SIGTERM removes the temporary file; only SIGKILL or a crash leaves it.
Trigger: `timeout` of coreutils ends `leasefs put -`. It sends SIGTERM to its child and then to its
process group, so the command can get two (control: --foreground, which sends one).
Expected: no temporary file. Got: some trials die of the second SIGTERM and leave theirs.
"""
import os
import subprocess

from commands_support import BINARY, IS_CONTROL, run_check

TRIAL_COUNT = 30


def check_promise(environment):
    (environment.root / "output").mkdir()
    for _ in range(TRIAL_COUNT):
        process = subprocess.Popen(
            ["timeout", *(["--foreground"] if IS_CONTROL else []), "0.8", BINARY, "put", "-",
             "/output/file", "--config", environment.cluster.config],
            stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            process.wait(3)
        except subprocess.TimeoutExpired:
            pass  # The signal preceded the read of the input.
        process.stdin.close()
        process.wait()
    names = os.listdir(environment.root / "output")
    return not names, "no file", f"{len(names)} files after {TRIAL_COUNT} trials: {names[:2]}"


run_check(check_promise)

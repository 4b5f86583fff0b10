"""The daemon keeps a bind mount busy after its last user has exited, while another mount of it
has a writer."""
import os
import subprocess
import time
from exits_support import IS_CONTROL, add_mount, run_script, start_cluster
from harness import format_result, log_line, run_command


def start_writer(directory, name):
    writer = subprocess.Popen(
        ["sh", "-c", f"exec 3> {name}; echo; read line"],
        cwd=directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    writer.stdout.readline()
    return writer


def check_unmount():
    with start_cluster() as cluster:
        original, daemon = add_mount(cluster, "original")
        binds = [f"{cluster.directory}/bind{index}" for index in range(2)]
        for path in binds:
            os.mkdir(path)
            subprocess.check_call(["mount", "--bind", original, path])
            cluster.mounts.append((path, daemon))
        if not IS_CONTROL:
            subprocess.check_call(["umount", original])
        first, second = start_writer(binds[0], "first"), start_writer(binds[1], "second")
        first.communicate(b"\n")
        time.sleep(3)
        result = run_command("umount", binds[0])
        log_line(format_result(result))
        second.communicate(b"\n")
        return result.returncode != 0


run_script(check_unmount)

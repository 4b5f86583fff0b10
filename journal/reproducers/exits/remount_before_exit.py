"""After `umount -l` and a new mount at the same path, the end of the old daemon must leave the
new mount."""
import os
import subprocess
from exits_support import IS_CONTROL, add_mount, run_script, start_cluster
from harness import log_line, wait_until


def check_remount():
    has_bug = False
    with start_cluster() as cluster:
        for method in ["close", "terminate", "kill"]:
            path, daemon = add_mount(cluster, method)
            descriptor = os.open(f"{path}/{method}", os.O_RDWR | os.O_CREAT)
            os.write(descriptor, b"data")
            subprocess.check_call(["umount", "-l", path])
            add_mount(cluster, method)
            os.close(descriptor) if method == "close" else getattr(daemon, method)()
            seconds = wait_until(lambda: daemon.poll() is not None, 10)
            log_line(method, f"{seconds=} is_mounted={os.path.ismount(path)}")
            has_bug |= seconds is None or not os.path.ismount(path)
            if IS_CONTROL:
                break
    return has_bug


run_script(check_remount)

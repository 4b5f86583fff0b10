"""Kills writers during their calls, finishes a job and unmounts. The daemon must exit, and
suspect no finished file."""
import ctypes
import os
import random
import subprocess
import sys
import time
from exits_support import add_mount, run_script, start_cluster
from harness import log_line, wait_until

WRITER = """
import mmap
import os
import random
print(flush=True)
while True:
    source, target = (os.open(f"f{random.randrange(6)}", os.O_RDWR | os.O_CREAT
                              | random.choice([0, os.O_TRUNC])) for _ in range(2))
    try:
        os.posix_fallocate(source, 0, 9000); os.copy_file_range(source, target, 4096, 0, 8192)
    except OSError: pass
    os.close(target); os.close(source)
"""


def check_unmounts():
    has_bug = False
    with start_cluster() as cluster:
        observer, _ = add_mount(cluster, "observer")
        for index, flags in enumerate([0, 1, 2, 3] * 3):
            path, daemon = add_mount(cluster, f"mount{index}")
            for _ in range(8):
                writers = [
                    subprocess.Popen(
                        [sys.executable, "-Ic", WRITER], cwd=path, stdout=subprocess.PIPE
                    )
                    for _ in range(4)
                ]
                for writer in writers:
                    writer.stdout.readline()
                time.sleep(random.random() / 10)
                for writer in writers:
                    writer.kill()
                for writer in writers:
                    writer.wait()
            subprocess.run(
                ["tee", *(f"done{index}.{number}" for number in range(200))],
                cwd=path,
                input=b"x",
                stdout=subprocess.DEVNULL,
                check=True,
            )
            status = ctypes.CDLL(None).umount2(path.encode(), flags)
            if status == 0:
                os.rmdir(path)
            seconds = wait_until(lambda: daemon.poll() is not None, 15, 0.02)
            refused_count = 0
            for number in range(200):
                try:
                    os.rename(f"{observer}/done{index}.{number}", f"{observer}/f0")
                except OSError:
                    refused_count += 1
            log_line(f"{flags=} {status=} {seconds=} {daemon.returncode=} {refused_count=}")
            has_bug |= seconds is None or status != 0 or (refused_count > 0 and not flags & 1)
    return has_bug


run_script(check_unmounts)

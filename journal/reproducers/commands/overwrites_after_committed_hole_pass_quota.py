"""Promises SP10, SP11; a variant of journal/bug-overwrites-after-extension-pass-quota.md.
Trigger: another mount writes one byte at 1 GiB of a file of 4 MiB and closes it, which creates a
hole. A writer that had opened the file before then overwrites the first 4 MiB 30 times.
Control: the hole is created by a truncate.
Expected: at most 8 MiB used; the overwrites are free, or fail with EDQUOT.
Got: they succeed, and the usage rises to a multiple of the limit.
"""
import os

from commands_support import IS_CONTROL, MIB, get_errno_name, run_check, write_file


def measure_usage(environment, other_root, name):
    block = os.urandom(4 * MIB)
    write_file(environment.root / name / "file", block)
    environment.get_json("quota", "set", "--directory", f"/{name}", "--bytes", "8M")
    with open(environment.root / name / "file", "r+b", buffering=0) as file:
        if IS_CONTROL:
            os.truncate(other_root / name / "file", 1024 * MIB)
        else:
            with open(other_root / name / "file", "r+b", buffering=0) as other_file:
                os.pwrite(other_file.fileno(), b"x", 1024 * MIB)
        for _ in range(30):
            if get_errno_name(os.pwrite, file.fileno(), block, 0):
                break
    quota = environment.get_json("quota", "show", "--directory", f"/{name}")["quotas"][0]
    return quota["used_bytes"] // MIB


def check_promise(environment):
    other_root = environment.mount_cluster("other")
    usages_mib = [measure_usage(environment, other_root, f"project{index}") for index in range(3)]
    return max(usages_mib) <= 8, "at most 8 MiB used in each trial", f"{usages_mib} MiB"


run_check(check_promise)

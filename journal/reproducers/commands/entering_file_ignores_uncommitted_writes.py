"""Promises SP10, SP14: limits are hard; a rename or chown fails if the file does not fit.
Trigger: a writer has 7 MiB of returned, uncommitted writes under a limit of 8 MiB, and another
mount renames a closed file of 7 MiB into that quota (--chown: gives it to that user).
Control: the writer syncs first.
Expected: EDQUOT, and at most 8 MiB used.
Got: both calls succeed, and 14 MiB are used.
"""
import os
import sys

from commands_support import IS_CONTROL, MIB, get_errno_name, run_check, write_file

USES_CHOWN = "--chown" in sys.argv


def check_promise(environment):
    other_root = environment.mount_cluster("other")
    (environment.root / "project").mkdir()
    write_file(other_root / "entering", os.urandom(7 * MIB))
    write_file(environment.root / "project/output", b"")
    os.chown(environment.root / "project/output", 2000, 2000)
    subject = ("--user", "2000") if USES_CHOWN else ("--directory", "/project")
    environment.get_json("quota", "set", *subject, "--bytes", "8M")
    with open(environment.root / "project/output", "wb", buffering=0) as file:
        assert file.write(os.urandom(7 * MIB)) == 7 * MIB
        if IS_CONTROL:
            os.fsync(file.fileno())
        if USES_CHOWN:
            error = get_errno_name(os.chown, other_root / "entering", 2000, 2000)
        else:
            error = get_errno_name(os.rename, other_root / "entering", other_root / "project/file")
    used_bytes = environment.get_json("quota", "show", *subject)["quotas"][0]["used_bytes"]
    return (used_bytes <= 8 * MIB, "EDQUOT and at most 8 MiB used",
            f"error {error} and {used_bytes / MIB:.0f} MiB used")


run_check(check_promise)

"""Promises SP10, SP16; a regression from 8280f62.
Trigger: both names of a file of 6 MiB go to the trash in /ocean/run. The empty directory is moved
to /ice, whose limit is 1 MiB. Then one entry is purged (--expiry: it expires).
Control: no entry is removed.
Expected: /ocean stays charged. Got: /ice is charged 6 MiB, and refuses new files.
"""
import os
import sys
import time

from commands_support import IS_CONTROL, MIB, get_errno_name, run_check, write_file


def check_promise(environment):
    root, uses_expiry = environment.root, "--expiry" in sys.argv and not IS_CONTROL
    write_file(root / "ocean/run/file", bytes(6 * MIB))
    os.link(root / "ocean/run/file", root / "ocean/run/link")
    (root / "ice").mkdir()
    for path, limit in (("/ocean", "8M"), ("/ice", "1M")):
        environment.get_json("quota", "set", "--directory", path, "--bytes", limit)
    for name, retention in (("file", "3s" if uses_expiry else "1d"), ("link", "1d")):
        environment.get_json("trash", "set", "/ocean", "--retention", retention)
        (root / "ocean/run" / name).unlink()
    (root / "ocean/run").rename(root / "ice/run")
    if uses_expiry:
        time.sleep(5)
    elif not IS_CONTROL:
        environment.get_json("trash", "purge", "/ocean/run/file")
    usages_mib = [
        environment.get_json("quota", "show", "--directory", path)["quotas"][0]["used_bytes"] // MIB
        for path in ("/ocean", "/ice")]
    result = (usages_mib, get_errno_name(write_file, root / "ice/new", b"data"))
    return result == ([6, 0], None), "[6, 0] MiB in /ocean and /ice, and no error", result


run_check(check_promise)

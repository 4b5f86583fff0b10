"""Promises OP31, AC14; variants of journal/bug-undelete-exposes-private-files.md.
Each case deletes a private directory with a file of mode 0644. User 2002 then creates a public
directory of that name, and the file is undeleted.
  later_entry: user 2002 had removed and created that directory once more; root undeletes.
  later_entry_only: user 2002 has removed that directory again; root undeletes.
  own_later_entry: as later_entry, but the owner creates the directories and undeletes.
  invisible_entry: the directory was the project leader's, who removed it; a member undeletes.
Control: one deletion by the owner, the case that the fix covers.
Expected: the file stays in the trash, or user 2002 cannot read it.
Got: exit status 0, and user 2002 reads the file.
"""
import os

from commands_support import IS_CONTROL, run_as_user, run_check

PRIVATE_TREE = "mkdir -m 700 run && echo secret > run/file && rm -r run"
CASES = {
    "later_entry": (0, [(2000, PRIVATE_TREE), (2002, "mkdir run && rmdir run && mkdir run")]),
    "later_entry_only": (0, [(2000, PRIVATE_TREE), (2002, "mkdir run && rmdir run")]),
    "own_later_entry": (2000, [(2000, PRIVATE_TREE + " && mkdir run && rmdir run && mkdir run")]),
    "invisible_entry": (2000, [(0, "install -d -m 770 -o 2001 -g 2000 run"),
                               (2000, "echo secret > run/file"), (2001, "rm -r run"),
                               (2002, "mkdir -m 777 run")]),
}
CONTROL_CASES = {"control": (2000, [(2000, PRIVATE_TREE), (2002, "mkdir -m 777 run")])}


def check_promise(environment):
    environment.get_json("trash", "set", "/", "--retention", "1d")
    exposed_cases = []
    for name, (restoring_user_id, steps) in (CONTROL_CASES if IS_CONTROL else CASES).items():
        directory = environment.root / name
        directory.mkdir()
        os.chmod(directory, 0o1777)
        for user_id, command in steps:
            assert run_as_user(user_id, "sh", "-c", command, cwd=directory).returncode == 0
        environment.run_keyless_cli(restoring_user_id, "undelete", "run", cwd=directory)
        if run_as_user(2002, "cat", directory / "run/file").stdout == "secret\n":
            exposed_cases.append(name)
    return not exposed_cases, "no file readable by user 2002", f"readable in {exposed_cases}"


run_check(check_promise)

"""Promise OP32; a variant of T13 (journal/bug-undelete-id-restores-later-tree.md).
Trigger: run 1 deletes its restart file, and its directory is renamed (control: removed). Run 2 gets
a new directory of the same name, which is removed, and then restored with --id.
Expected: "the entries that were deleted from it": only the log of run 2.
Got: also the restart file of run 1, with exit status 0.
"""
import os

from commands_support import IS_CONTROL, run_check, write_file


def check_promise(environment):
    environment.get_json("trash", "set", "/", "--retention", "1d")
    run_directory = environment.root / "run"
    write_file(run_directory / "restart.nc", b"run 1")
    (run_directory / "restart.nc").unlink()
    if IS_CONTROL:
        run_directory.rmdir()
    else:
        run_directory.rename(environment.root / "run.1")
    write_file(run_directory / "log", b"run 2")
    environment.get_json("rm", "-r", "/run")
    entries = environment.get_json("trash", "list", "/run")["entries"]
    entry_id = max(entry["id"] for entry in entries if entry["path"] == "/run")
    environment.get_json("undelete", "/run", "--id", str(entry_id))
    contents = {name: (run_directory / name).read_bytes() for name in os.listdir(run_directory)}
    return contents == {"log": b"run 2"}, "only the log of run 2", str(contents)


run_check(check_promise)

"""Promise OP31: `undelete` restores a removed tree; related to T18.
Trigger: a file has two names in a tree, and one of their directories then gets a quota (control:
none). The tree is removed and undeleted.
Expected: both names return. Got: EXDEV for one; no --to within its quota can restore it.
"""
import os

from commands_support import IS_CONTROL, read_file, run_check, write_file


def check_promise(environment):
    environment.get_json("trash", "set", "/", "--retention", "1d")
    paths = [environment.root / "project" / name for name in ("inputs/grid.nc", "run/grid.nc")]
    write_file(paths[0], b"grid")
    paths[1].parent.mkdir()
    os.link(*paths)
    if not IS_CONTROL:
        environment.get_json("quota", "set", "--directory", "/project/run", "--bytes", "1T")
    environment.get_json("rm", "-r", "/project")
    environment.run_cli("undelete", "/project")
    contents = [read_file(path) for path in paths]
    return contents == [b"grid", b"grid"], "both names restored", str(contents)


run_check(check_promise)

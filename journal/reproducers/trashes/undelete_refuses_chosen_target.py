"""Promise OP31 and docs/sharing.md, Trash ("use --to"); a regression from 8280f62.
Trigger: `undelete --to` names a target whose parent has the same last component as the entry's
parent, and another owner or a wider mode. The entry's directory is intact.
Control: the target's parent has another name.
Expected: the file is restored. Got: exit status 1, with the advice to use --to.
"""
from commands_support import IS_CONTROL, read_file, run_check, write_file


def check_promise(environment):
    environment.get_json("trash", "set", "/", "--retention", "1d")
    source = environment.root / "run1/output/file"
    target = environment.root / ("run2/other/file" if IS_CONTROL else "run2/output/file")
    write_file(source, b"saved")
    source.parent.chmod(0o750)
    source.unlink()
    target.parent.mkdir(parents=True)
    environment.run_cli("undelete", source, "--to", target)
    return read_file(target) == b"saved", b"saved", read_file(target)


run_check(check_promise)

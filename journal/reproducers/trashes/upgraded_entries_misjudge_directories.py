"""Promises OP31, AC14, for entries of 8280f62. Set LEASEFS_OLD_BUILD to its build directory.
Triggers, all before the upgrade:
  owner: the directory of a deleted file gets another owner.
  partial: one file of a removed tree is undeleted.
  rotated: a private directory is renamed, and an older, public one takes its name.
Control: the new release makes the entries.
Expected: the files of owner and partial return, and that of rotated stays in the trash.
Got: the opposite, and another user reads the private file.
"""
import os

from commands_support import BINARY, IS_CONTROL, run_as_user, run_check, run_command

SCRIPT = """mkdir owner partial next; mkdir -m 700 rotated
for name in owner partial rotated; do echo data > $name/file; done; echo data > partial/first
rm -r owner/file partial rotated/file; mv rotated previous; mv next rotated"""


def check_promise(environment):
    cluster = environment.cluster
    binary = BINARY if IS_CONTROL else f"{os.environ['LEASEFS_OLD_BUILD']}/bin/leasefs"
    old_cluster = type(cluster)(str(environment.directory / "old"), "--data-servers", 2,
                                "--metadata-servers", 1, binary=binary)
    with old_cluster:
        root = environment.directory / "old_mount"
        old_cluster.mount_directory(root)
        root.chmod(0o1777)
        assert old_cluster.run_cli("trash", "set", "/", "--retention", "1d").returncode == 0
        assert run_as_user(2000, "sh", "-ec", SCRIPT, cwd=root).returncode == 0
        os.chown(root / "owner", 2001, 2001)
        assert old_cluster.run_cli("undelete", "/partial/first").returncode == 0
        old_cluster.kill_node("mds0")
        old_cluster.binary = BINARY
        assert old_cluster.start_node("mds0").returncode == 0
        readable_names = []
        for name in ("owner", "partial", "rotated"):
            print(run_command(BINARY, "undelete", f"/{name}", "--config", old_cluster.config))
            if run_as_user(2002, "cat", root / name / "file").returncode == 0:
                readable_names.append(name)
    return readable_names == ["owner", "partial"], "owner and partial readable", readable_names


run_check(check_promise)

"""H19, which journal/bug-deep-or-private-directory-ends-fsck.md claims to fix for `du` too.
Trigger: an operator who is not root runs `du` over a tree with a directory of mode 0700 (control:
0755). Expected: a report, at least of the readable part. Got: only an error.
"""
import pathlib
import shutil

from commands_support import BINARY, IS_CONTROL, format_result, run_as_user, run_check, write_file


def check_promise(environment):
    write_file(environment.root / "project/public/file", b"content")
    (environment.root / "project/private").mkdir(0o755 if IS_CONTROL else 0o700)
    for name in ("client.toml", "operator.key"):
        shutil.copy(pathlib.Path(environment.cluster.directory) / name, environment.directory)
        shutil.chown(environment.directory / name, 2000)
    result = run_as_user(2000, BINARY, "du", "/project", "--config",
                         environment.directory / "client.toml")
    return "/project/public" in result.stdout, "a report", format_result(result, 120)


run_check(check_promise)

"""Promises OP1, OP3: `get` copies the file; "--json and the file cannot share the output".
Trigger: `get --json FILE /dev/stdout` (control: `-` in place of /dev/stdout).
Expected: an error, or exactly the file's bytes. Got: exit status 0, and JSON after those bytes.
"""
from commands_support import IS_CONTROL, run_check, write_file


def check_promise(environment):
    write_file(environment.root / "file", b"content")
    result = environment.run_cli("get", "--json", "/file", "-" if IS_CONTROL else "/dev/stdout")
    return (result.returncode != 0 or result.stdout == "content", "an error or 'content'",
            f"exit status {result.returncode} and {result.stdout!r}")


run_check(check_promise)

"""Promises OP2, OP3: a destination that is a directory receives an entry with the source's name.
Trigger: `put new/forcing.nc inputs` in a local working directory. `inputs` names /inputs of the
cluster, but the local directory `inputs` has a link forcing.nc to an archived file on the mount
(control: the link has another name).
Expected: /inputs/forcing.nc is created, and the archived file is unchanged.
Got: exit status 0; /archive/forcing-1990.nc is replaced, and /inputs stays empty.
"""
from commands_support import IS_CONTROL, read_file, run_check, write_file


def check_promise(environment):
    archived_path = environment.root / "archive/forcing-1990.nc"
    write_file(archived_path, b"archived")
    (environment.root / "inputs").mkdir()
    working_directory = environment.directory / "home"
    write_file(working_directory / "new/forcing.nc", b"new")
    (working_directory / "inputs").mkdir()
    link_name = "other.nc" if IS_CONTROL else "forcing.nc"
    (working_directory / "inputs" / link_name).symlink_to(archived_path)
    assert environment.get_json("stat", "inputs", cwd=working_directory)["file_id"] == (
        environment.root / "inputs").stat().st_ino
    result = environment.run_cli("put", "new/forcing.nc", "inputs", cwd=working_directory)
    archived = read_file(archived_path)
    created = read_file(environment.root / "inputs/forcing.nc")
    return (archived == b"archived" and (result.returncode != 0 or created == b"new"),
            "archived file b'archived' and /inputs/forcing.nc b'new'",
            f"{archived} and {created}, exit status {result.returncode}")


run_check(check_promise)

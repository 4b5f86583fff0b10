"""Promises SP16, OP33: a trash entry counts toward the directory quotas that it was under.
Trigger: one of a file's two names is removed in /ocean, which has a trash. The other is moved to
/ice, which has none (control: it stays), and is removed too.
Expected: the entry /ocean/file counts toward /ocean, and /ice is empty.
Got: it fills the quota of /ice, where `trash purge /ice` frees nothing; /ocean shows no usage.
"""
import os

from commands_support import IS_CONTROL, MIB, run_check, write_file


def check_promise(environment):
    root = environment.root
    for name in ("ocean", "ice"):
        (root / name).mkdir()
        environment.get_json("quota", "set", "--directory", f"/{name}", "--bytes", "8M")
    environment.get_json("trash", "set", "/ocean", "--retention", "7d")
    write_file(root / "ocean/file", os.urandom(7 * MIB))
    os.link(root / "ocean/file", root / "ocean/link")
    (root / "ocean/file").unlink()
    final_path = root / ("ocean" if IS_CONTROL else "ice") / "moved"
    (root / "ocean/link").rename(final_path)
    final_path.unlink()
    environment.get_json("trash", "purge", "/ice")
    usages_mib = {quota["name"]: quota["used_bytes"] // MIB
                  for quota in environment.get_json("quota", "show")["quotas"]
                  if quota["kind"] == "directory"}
    expected = {"/ocean": 7, "/ice": 0}
    return usages_mib == expected, f"{expected} MiB", f"{usages_mib} MiB"


run_check(check_promise)

#!/usr/bin/python3
"""Runs clang-tidy on the translation units of a build that have not passed with the same inputs.

The cache key covers the program, its configuration, the compile command and every included file.
It omits the repository's path, so all checkouts share the cache.
"""

import argparse
import concurrent.futures
import functools
import hashlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CLANG_TIDY = Path("/usr/bin/clang-tidy-19")
CACHE_DIRECTORY = (Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
                   / "leasefs/clang-tidy")
MAX_UNUSED_SECONDS = 14 * 24 * 3600


def hash_bytes(data: bytes) -> str:
    return hashlib.sha256(data.replace(bytes(REPOSITORY), b"")).hexdigest()


@functools.cache
def hash_file(path: str | Path) -> str:
    return hash_bytes(Path(path).read_bytes())


def scan_dependencies(database_path: Path) -> dict[str, list[str]]:
    """Returns the paths that each source file of the compilation database reads, with its own."""
    output = subprocess.check_output(
        ["clang-scan-deps-19", "-format=experimental-full", "-compilation-database", database_path])
    return {command["input-file"]: command["file-deps"]
            for unit in json.loads(output)["translation-units"] for command in unit["commands"]}


def list_unchecked_files(build_directory: Path, options: list[str]) -> dict[str, Path]:
    """Maps each source file without a cache entry to the path of that entry."""
    database_path = build_directory / "compile_commands.json"
    dependencies = scan_dependencies(database_path)
    unchecked_files = {}
    for entry in json.loads(database_path.read_text()):
        source_path = entry["file"]
        if source_path.endswith(".pb.cc"):
            continue
        inputs = [CLANG_TIDY, REPOSITORY / ".clang-tidy", *dependencies[source_path]]
        key = [options, entry["command"], [(str(path), hash_file(path)) for path in inputs]]
        cache_path = CACHE_DIRECTORY / hash_bytes(json.dumps(key, ensure_ascii=False).encode())
        if cache_path.exists():
            cache_path.touch()
        else:
            unchecked_files[source_path] = cache_path
    return unchecked_files


def check_file(command: list[str], source_path: str, cache_path: Path) -> bool:
    result = subprocess.run([*command, source_path], text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT)
    if result.returncode == 0:
        cache_path.touch()
    else:
        print(f"clang-tidy failed on {source_path}:\n{result.stdout}", flush=True)
    return result.returncode == 0


def remove_unused_cache_entries() -> None:
    for cache_path in CACHE_DIRECTORY.iterdir():
        if cache_path.stat().st_mtime < time.time() - MAX_UNUSED_SECONDS:
            cache_path.unlink(missing_ok=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--checks", default="", help="appended to the checks of .clang-tidy")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()

    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    options = ["--quiet", f"--checks={arguments.checks}"]
    unchecked_files = list_unchecked_files(arguments.build_directory, options)
    remove_unused_cache_entries()
    command = [str(CLANG_TIDY), "-p", str(arguments.build_directory), *options]
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(functools.partial(check_file, command), unchecked_files,
                                    unchecked_files.values()))
    print(f"clang-tidy: {len(results)} files were not cached, {results.count(False)} had errors")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

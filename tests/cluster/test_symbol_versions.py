"""The check and the rewriting of symbol versions that the tarball depends on."""

import subprocess
import sys

from support.build import REPOSITORY


def build_and_limit(directory, source):
    """Returns the program and the result of the tool."""
    program = directory / "program"
    subprocess.run(["clang++-19", "-x", "c++", "-", "-o", program], input=source, text=True,
                   check=True)
    tool = REPOSITORY / "tools/limit_symbol_versions.py"
    return program, subprocess.run([sys.executable, tool, program], capture_output=True, text=True)


def test_known_reference_gets_its_older_version_and_still_runs(tmp_path):
    program, result = build_and_limit(tmp_path, """
        #include <condition_variable>
        int main(int count, char**) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          if (count > 1) std::condition_variable().wait(lock);
        }""")
    assert result.returncode == 0, result.stderr
    symbols = subprocess.check_output(["objdump", "-TC", program], text=True)
    assert "(GLIBCXX_3.4.11) std::condition_variable::wait" in symbols
    subprocess.run([program], env={"LD_BIND_NOW": "1"}, check=True)


def test_unknown_newer_reference_is_an_error(tmp_path):
    _, result = build_and_limit(tmp_path, """
        #include <stdlib.h>
        int main() { return arc4random() + arc4random_uniform(2); }""")
    assert result.returncode != 0 and "needs arc4random_uniform@GLIBC_2.36" in result.stderr

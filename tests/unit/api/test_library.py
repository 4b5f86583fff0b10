"""The public library: its behaviour on a real cluster, and its installed files."""

import os
import re
import subprocess

import pytest

from support.build import BINARY, LIBRARY_BUILD_DIRECTORY, REPOSITORY

COMPILERS = {"c": ("clang-19", "-std=c99"), "cpp": ("clang++-19", "-std=c++17")}
MAIN_FUNCTION = "int main(void) { return leasefs_get_version()[0] == 0; }\n"
CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.16)
project(consumer CXX)
find_package(leasefs 0.1 REQUIRED)
add_executable(program program.cpp)
target_link_libraries(program PRIVATE leasefs::leasefs)
"""


def run_command(*command, **environment):
    result = subprocess.run(command, env={**os.environ, **environment}, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=600)
    assert result.returncode == 0, result.stdout
    return result.stdout


def write_documented_example(directory, language):
    manual = (REPOSITORY / "docs/reference/library.md").read_text()
    path = directory / f"program.{language}"
    path.write_text(re.search(f"```{language}\n(.*?)```", manual, re.DOTALL)[1] + MAIN_FUNCTION)
    return path


@pytest.fixture
def prefix(work_directory):
    """An installation that was moved after it was made."""
    run_command("cmake", "--install", LIBRARY_BUILD_DIRECTORY / "src/api",
                "--prefix", work_directory / "a")
    return (work_directory / "a").rename(work_directory / "prefix")


def test_library_on_a_cluster(cluster):
    run_command(BINARY.parent / "library_test", LEASEFS_CONFIG=cluster.directory / "client.toml")


def test_exported_symbols_are_the_declared_functions():
    header = (REPOSITORY / "include/leasefs/leasefs.h").read_text()
    symbols = run_command("nm", "--dynamic", "--defined-only", "--just-symbols",
                          "--without-symbol-versions",
                          LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so")
    declared = set(re.findall(r"^LEASEFS_API .*?(\w+)\(", header, re.MULTILINE))
    assert set(symbols.split()) - {"LEASEFS_0"} == declared


def test_library_loads_no_shared_openssl():
    """The dynamic linker would reuse it for an application that needs a later version."""
    libraries = run_command("ldd", LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so")
    assert "libsodium" in libraries and not re.search("libssl|libcrypto", libraries)


@pytest.mark.parametrize("language", COMPILERS)
def test_documented_example_builds_with_pkg_config(prefix, language):
    flags = run_command("pkg-config", "--cflags", "--libs", "leasefs",
                        PKG_CONFIG_PATH=prefix / "lib/pkgconfig")
    program = prefix.parent / "program"
    run_command(*COMPILERS[language], "-Wall", "-Wextra", "-Wpedantic", "-Werror", "-o", program,
                write_documented_example(prefix.parent, language), *flags.split())
    run_command(program, LD_LIBRARY_PATH=prefix / "lib")


def test_documented_example_builds_with_find_package(prefix):
    source = write_documented_example(prefix.parent, "cpp").parent
    (source / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    run_command("cmake", "-GNinja", "-S", source, "-B", source / "build",
                f"-DCMAKE_PREFIX_PATH={prefix}", CXX=COMPILERS["cpp"][0])
    run_command("cmake", "--build", source / "build")
    run_command(source / "build/program")

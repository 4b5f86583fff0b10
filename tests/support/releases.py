"""The programs of earlier releases, as packaging/build-releases has built them."""

from pathlib import Path

import pytest

from support.build import BINARY, REPOSITORY

RELEASES = ("abdb37c", "8280f62", "071fcf7", "3661baf9")


def get_release_binary(commit: str) -> Path:
    """Skips the test in a checkout that lacks the history."""
    directory = REPOSITORY / "build/releases" / commit
    if not (directory / "is_built").exists():
        pytest.skip(f"`make releases` has not built commit {commit}")
    return directory.resolve() / "build/release/bin" / BINARY.name

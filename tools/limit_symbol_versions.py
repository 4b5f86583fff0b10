"""Makes ELF files load on Enterprise Linux 9, or fails: limit_symbol_versions.py FILE...

Rewrites the few known references to newer symbol versions in place, and reports any other one.
See journal/old-machines.md.
"""

import re
import struct
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from elftools.elf.elffile import ELFFile
from elftools.elf.hash import ELFHashTable

# Of glibc 2.34 and GCC 11. A C++ program that uses libleasefs loads its own machine's runtime.
NEWEST_VERSIONS = {"GLIBC": (2, 34), "GLIBCXX": (3, 4, 29), "CXXABI": (1, 3, 13), "GCC": (7, 0, 0)}
# A replacement is as long as the original. packaging/glibc_compat.c defines the first two.
REPLACEMENTS = {
    "arc4random@GLIBC_2.36": "GLIBC_2.34",
    "_dl_find_object@GLIBC_2.35": "GLIBC_2.34",
    # std::condition_variable::wait(). The two differ only for pthread_cancel().
    "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE@GLIBCXX_3.4.30": "GLIBCXX_3.4.11",
}


def is_too_new(version: str) -> bool:
    prefix, _, number = version.partition("_")
    if prefix not in NEWEST_VERSIONS:
        return False
    if not re.fullmatch(r"[\d.]+", number):
        return prefix == "GLIBC"  # Such as GLIBC_ABI_DT_RELR.
    return tuple(map(int, number.split("."))) > NEWEST_VERSIONS[prefix]


def list_needed_versions(elf: Any) -> Iterator[tuple[int, Any]]:
    """Yields each Elf_Vernaux entry with its offset in the file."""
    section = elf.get_section_by_name(".gnu.version_r")
    if section is None:
        return
    library_offset = section["sh_offset"]
    for library, versions in section.iter_versions():
        offset = library_offset + library["vn_aux"]
        for version in versions:
            yield offset, version
            offset += version["vna_next"]
        library_offset += library["vn_next"]


def list_references(elf: Any, version: Any) -> list[str]:
    symbols = elf.get_section_by_name(".gnu.version").iter_symbols()
    return [f"{symbol.name}@{version.name}" for symbol in symbols
            if symbol["ndx"] == version["vna_other"]] or [version.name]


def limit_versions(path: Path) -> list[str]:
    """Returns the references that are too new and have no replacement."""
    violations = []
    with open(path, "r+b") as file:
        elf = ELFFile(file)
        for offset, version in list(list_needed_versions(elf)):
            if not is_too_new(version.name):
                continue
            references = list_references(elf, version)
            if unknown_references := [name for name in references if name not in REPLACEMENTS]:
                violations += unknown_references
                continue
            replacement = REPLACEMENTS[references[0]]
            file.seek(elf.get_section_by_name(".dynstr")["sh_offset"] + version["vna_name"])
            file.write(replacement.encode())
            file.seek(offset)  # Of vna_hash.
            file.write(struct.pack("=I", ELFHashTable.elf_hash(replacement)))
    return violations


def main() -> None:
    messages = [f"{path} needs {reference}, which Enterprise Linux 9 lacks"
                for path in sys.argv[1:] for reference in limit_versions(Path(path))]
    if messages:
        sys.exit("\n".join(messages))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Prints the failed test cases of JUnit XML reports, and the totals."""

import argparse
import collections
from pathlib import Path
from xml.etree import ElementTree


def get_outcome(test_case: ElementTree.Element) -> str:
    """pytest reports an expected failure as skipped."""
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags else "passed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_paths", type=Path, nargs="*")
    counts: collections.Counter[str] = collections.Counter()
    for report_path in parser.parse_args().report_paths:
        for test_case in ElementTree.parse(report_path).iter("testcase"):
            outcome = get_outcome(test_case)
            counts[outcome] += 1
            if outcome == "failed":
                print(f"FAILED {report_path.stem}: {test_case.get('name')}")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")


if __name__ == "__main__":
    main()

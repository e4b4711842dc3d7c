#!/usr/bin/python3
"""Runs named benchmark cases on three sites and prints one summary line per case."""

import sys

from suite.runner import create_parser, format_summary, parse_arguments, run_requests


def main() -> int:
    is_passed = True
    for line, report in run_requests(parse_arguments(create_parser(__doc__)), format_summary):
        print(line, flush=True)
        is_passed &= report["passed"]
    return 0 if is_passed else 1


if __name__ == "__main__":
    sys.exit(main())

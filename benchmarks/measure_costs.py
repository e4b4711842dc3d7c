#!/usr/bin/python3
"""Runs benchmark cases for 10 s after a rest and a warm-up of 3 s, and ends with one short line per run: its
latency, whether it met the limits, and its CPU time and disk bytes per payment.
"""

import sys

from suite.costs import print_costs
from suite.runner import create_parser, parse_arguments


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--threads", action="store_true", help="follow each line with the CPU time by thread")
    parser.set_defaults(warmup=3, min_duration=10, rest=10, has_preload=False, max_disk_gb=40)
    arguments = parse_arguments(parser)
    return 0 if print_costs(arguments, arguments.threads) else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Runs benchmark cases in the setting of the headline figure: TLS on every link, no dedicated cores, rotating
payment tables, and a volume in memory for each site that behaves like an NVMe disk. Prints the rate, latency,
lag and CPU time per payment and thread. The headline is zipf@120000x60; it needs 32 cores and 100 GiB.
"""

import sys
from pathlib import Path

from suite.cases import ALL_TLS
from suite.costs import print_costs
from suite.runner import create_parser, parse_arguments


def main() -> int:
    parser = create_parser(__doc__)
    parser.set_defaults(warmup=3, min_duration=10, memory_volumes="20GiB", data_directory=Path("/dev/shm"))
    arguments = parse_arguments(parser)
    arguments.cluster_options = f"--share-cores {ALL_TLS} {arguments.cluster_options}"
    arguments.bench_options = f"--rotate-tables 5s {arguments.bench_options}"
    return 0 if print_costs(arguments, shows_threads=True) else 1


if __name__ == "__main__":
    sys.exit(main())

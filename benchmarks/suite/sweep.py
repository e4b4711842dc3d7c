"""The cost per row over a range of transaction sizes or value sizes."""

import itertools
import time
from dataclasses import dataclass
from typing import Callable

from suite import documents
from suite.model import Report, Run
from suite.usage_monitor import read_thread_times

# Most neighbors enclose a threshold of the product.
ROW_COUNTS = (1, 10, 50, 100, 500, 1500, 3000, 6000, 12_000, 25_000, 100_000)
VALUE_SIZES = (10, 100, 250, 260, 500, 520, 2000, 9000, 65_536, 2**20)
SESSION_COUNT = 16
# Each point ends at the first of these limits.
MAX_TRANSACTION_COUNT, MAX_ROW_COUNT, MAX_DATA_SIZE = 3200, 400_000, 128 * 2**20


@dataclass(frozen=True)
class Sweep:
    """Each point is the rows per transaction and the size of each row's value."""

    points: tuple[tuple[int, int], ...]
    compute_key: Callable[[int], int] = int

    def measure_point(self, run: Run, row_count: int, value_size: int) -> tuple[float, float]:
        """Returns the servers' CPU time and the elapsed time, in microseconds per row."""
        system, table = run.system, f"documents_{row_count}_{value_size}"
        max_count = min(MAX_TRANSACTION_COUNT * row_count, MAX_ROW_COUNT, MAX_DATA_SIZE // value_size)
        starts = range(0, run.scale_count(max_count), row_count)
        total_count = len(starts) * row_count
        body = documents.generate_body(value_size)
        chunks = [
            documents.format_rows(map(self.compute_key, range(start, start + row_count)), body)
            for start in starts
        ]
        documents.create_table(system, table)
        process_ids = system.list_process_ids()
        start_cpu_time, start_time = read_thread_times(process_ids).total(), time.monotonic()
        documents.copy_chunks(system, table, [chunks[index::SESSION_COUNT] for index in range(SESSION_COUNT)])
        elapsed_time = time.monotonic() - start_time
        cpu_time = read_thread_times(process_ids).total() - start_cpu_time
        with system.connect() as connection:
            actual_rows = connection.execute(f"SELECT count(*) FROM {table}").fetchall()
            connection.execute(f"DROP TABLE {table}")
        if actual_rows != [(total_count,)]:
            raise RuntimeError(f"table={table} has row_count={actual_rows}, expected {total_count}")
        return cpu_time / 1e3 / total_count, elapsed_time * 1e6 / total_count

    def find_largest_step(self, costs: tuple[float, ...]) -> str:
        """The highest ratio between neighbors, per byte where the value grows."""
        ratio, (row_count, value_size) = max(
            (next_cost / cost * point[1] / next_point[1], next_point)
            for (point, cost), (next_point, next_cost) in itertools.pairwise(zip(self.points, costs))
        )
        return f"{ratio:.2f}@{row_count}x{value_size}"

    def __call__(self, run: Run) -> Report:
        results = [self.measure_point(run, *point) for point in self.points]
        figures = {}
        for name, costs in zip(("cpu", "elapsed"), zip(*results)):
            figures[f"{name}_us"] = "/".join(f"{cost:.1f}" for cost in costs)
            figures[f"{name}_step"] = self.find_largest_step(costs)
        return {"passed": True, "figures": figures}


ROW_COUNT_POINTS = tuple((row_count, 100) for row_count in ROW_COUNTS)
SWEEPS = {
    "rows": Sweep(ROW_COUNT_POINTS),
    "random-rows": Sweep(ROW_COUNT_POINTS, documents.scatter_key),
    "wide-rows": Sweep(tuple((row_count, 4000) for row_count in (100, 1000, 5000, 6000, 15_000))),
    # Smaller transactions would hide a step behind their fixed cost.
    "values": Sweep(tuple((min(2000, 2**21 // size), size) for size in VALUE_SIZES)),
}

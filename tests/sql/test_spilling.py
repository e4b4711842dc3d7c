"""Queries whose operators exceed their memory, on a standby."""

from harness.memory import MEBIBYTE, read_peak_memory

# With keys of 1,000 bytes, each operator holds more than its 256 MiB of memory.
ACCOUNT_COUNT = 280_000
NETTING = f"""
    SELECT count(*), sum(position), max(ltrim(account, '0')::integer) FROM (
        SELECT lpad((n % {ACCOUNT_COUNT})::text, 1000, '0') AS account, sum(n) AS position
        FROM generate_series(1, {ACCOUNT_COUNT + 1000}) n GROUP BY 1 ORDER BY 2 DESC OFFSET 0
    ) positions WHERE position > {ACCOUNT_COUNT}
"""


def test_netting_that_exceeds_memory_runs_on_a_standby(shared_cluster):
    with shared_cluster.connect("b.1") as connection:
        expected = (1000, 1000 * ACCOUNT_COUNT + 1000 * 1001, 1000)
        assert connection.execute(NETTING).fetchone() == expected


def test_ordered_aggregates_keep_no_row_buffers(start_cluster):
    aggregate_count, value_size = 60, 4 * MEBIBYTE
    cluster = start_cluster(instance_count=1)
    pid = cluster.list_processes()["a.1"]["pid"]
    aggregates = ", ".join(f"count(content ORDER BY id + {index})" for index in range(aggregate_count))
    source = f"SELECT id, repeat('a', {value_size} - id) AS content FROM generate_series(1, 1) id OFFSET 0"
    with cluster.connect() as connection:
        initial_peak_memory = read_peak_memory(pid)
        connection.execute(f"SELECT {aggregates} FROM ({source}) source")
    # The sorters count one copy of the value each.
    assert read_peak_memory(pid) - initial_peak_memory < 1.5 * aggregate_count * value_size

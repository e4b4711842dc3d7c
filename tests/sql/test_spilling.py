"""Queries whose operators exceed their memory, on a standby."""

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

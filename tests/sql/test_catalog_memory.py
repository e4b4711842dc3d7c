"""The memory of a query on the system catalog."""

from harness.memory import MEBIBYTE, read_peak_memory

MAX_EXPRESSION_MEBIBYTES = 256  # Per statement; see docs/sql.md.


def test_catalog_query_stays_within_the_memory_limit_for_expressions(start_cluster):
    cluster = start_cluster(instance_count=1)
    pid = cluster.list_processes()["a.1"]["pid"]
    # Binding copies the literal for each list element, which takes 10 MB per table.
    condition = f"'{'x' * 10_000}' IN ({', '.join(['memo'] * 1000)})"
    table_count = 36
    with cluster.connect() as connection:
        for index in range(table_count):
            connection.execute(f"CREATE TABLE notes_{index} (memo text CHECK ({condition}))")
        initial_peak_memory = read_peak_memory(pid)
        cursor = connection.execute("SELECT count(*) FROM pg_class WHERE relname LIKE 'notes%'")
        assert cursor.fetchone() == (table_count,)
    growth_mebibytes = (read_peak_memory(pid) - initial_peak_memory) // MEBIBYTE
    assert growth_mebibytes <= MAX_EXPRESSION_MEBIBYTES * 1.1

"""What scripts/partitions.sql cannot express: COPY, psql, and sessions that run concurrently."""

import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from drivers.clients import get_client_environment
from sql.test_system_catalog import PSQL


@pytest.fixture
def partitions(comparison):
    comparison.run_setup(
        "CREATE TABLE sample (day int, id int, body text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)",
        "CREATE INDEX ON sample (id)",
        "CREATE TABLE sample_1 PARTITION OF sample FOR VALUES FROM (1) TO (2)",
        "CREATE TABLE sample_2 PARTITION OF sample (UNIQUE (id)) FOR VALUES FROM (2) TO (3)",
        "CREATE TABLE sample_3 PARTITION OF sample FOR VALUES FROM (3) TO (4)",
    )
    yield comparison
    comparison.run_setup("DROP TABLE sample")


@pytest.mark.parametrize("separator,options", [("\t", ""), (",", "(FORMAT csv)")])
def test_copy_routes_each_row(partitions, separator, options):
    generator = random.Random(1)

    def copy_rows(table, keys):
        lines = [
            separator.join([str(day), str(row_id), generator.randbytes(generator.choice([2, 900])).hex()])
            for day, row_id in keys
        ]
        data = "\n".join(lines).encode() + b"\n"
        return partitions.compare_statement(f"COPY {table} FROM STDIN {options}", copy_data=data)

    copy_rows("sample", [(generator.randint(1, 3), row_id) for row_id in range(600)])
    copy_rows("sample", [(1 + row_id // 200, 1000 + row_id) for row_id in range(600)])
    for table, keys, sqlstate in [
        ("sample", [(1, 5000), (3, 5000), (4, 5000)], "23514"),
        ("sample", [(1, 5000), (2, 5000), (1, 5000)], "23505"),
        ("sample_1", [(1, 5000), (1, 5001), (2, 5000)], "23514"),
    ]:
        outcome = copy_rows(table, keys)
        assert outcome.sqlstate == sqlstate and f"COPY {table}, line 3" in outcome.message
    for table in ("sample_1", "sample_2", "sample_3"):
        partitions.compare_statement(f"SELECT day, id, md5(body) FROM {table}")
    partitions.compare_statement("SELECT day, id FROM sample WHERE id > 590")
    partitions.assert_no_difference(11)


def test_psql_describes_partitions(partitions, shared_cluster, postgres):
    environment = get_client_environment(shared_cluster, "a.2")
    postgres_address = {"PGPORT": str(postgres.endpoint.port), "PGSSLMODE": "disable"}
    command = [PSQL, "-X", "-c", r"\d+ sample", "-c", r"\d+ sample_2", "-c", r"\d+ sample_id_idx"]
    actual, expected = (
        subprocess.run(command, env=variables, capture_output=True, encoding="utf-8", check=True).stdout
        for variables in (environment, environment | postgres.environment | postgres_address)
    )
    assert actual.splitlines() == expected.splitlines()
    assert "sample_2 FOR VALUES FROM (2) TO (3)" in actual


def test_locking_read_locks_only_the_row_of_its_partition(partitions, shared_cluster):
    partitions.run_setup("INSERT INTO sample VALUES (1, 1), (3, 1)")
    with shared_cluster.connect("a.1") as holder, shared_cluster.connect("a.2") as other:
        other.execute("SET lock_timeout = '100ms'")
        with holder.transaction():
            holder.execute("SELECT * FROM sample WHERE day = 1 FOR UPDATE")
            for table in ("sample", "sample_1"):
                with pytest.raises(psycopg.errors.LockNotAvailable):
                    other.execute(f"UPDATE {table} SET body = 'x' WHERE day = 1")
            other.execute("RESET lock_timeout")
            assert other.execute("UPDATE sample SET body = 'x' WHERE day = 3").rowcount == 1


def test_inserts_follow_the_bounds_while_partitions_change(partitions, shared_cluster):
    partitions.run_setup("CREATE TABLE sample_other PARTITION OF sample DEFAULT")
    is_finished = threading.Event()

    def insert_rows(instance, first_id):
        with shared_cluster.connect(instance) as connection:
            row_count = 0
            while not is_finished.is_set() or row_count == 0:
                connection.execute("INSERT INTO sample VALUES (9, %s)", [first_id + row_count], prepare=True)
                row_count += 1
            return row_count

    with shared_cluster.connect("a.1") as connection, ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(insert_rows, "a.1", 0), executor.submit(insert_rows, "a.2", 10**8)]
        try:
            # Each step detaches the default partition that has taken the rows so far, and adds a new one.
            for step in range(10):
                connection.execute(
                    "DO $$ BEGIN ALTER TABLE sample DETACH PARTITION sample_other;"
                    f"CREATE TABLE sample_{10 + step} PARTITION OF sample FOR VALUES FROM ({10 + step}) TO "
                    f"({11 + step}); INSERT INTO sample SELECT {10 + step}, id FROM sample_other;"
                    "DROP TABLE sample_other; CREATE TABLE sample_other PARTITION OF sample DEFAULT; END $$"
                )
        finally:
            is_finished.set()
        row_count = sum(future.result() for future in futures)
        counts = connection.execute("SELECT count(*), count(DISTINCT id) FROM sample").fetchone()
        assert counts == (row_count, row_count)


def test_copy_pads_characters_for_the_expressions_of_a_partition(comparison):
    comparison.run_setup(
        "CREATE TABLE sample (day int, bic char(11), trace uuid DEFAULT gen_random_uuid()) "
        "PARTITION BY RANGE (day)",
        "CREATE TABLE sample_1 PARTITION OF sample FOR VALUES FROM (1) TO (2)",
        "CREATE TABLE sample_2 PARTITION OF sample FOR VALUES FROM (2) TO (3)",
        "CREATE UNIQUE INDEX ON sample_1 (day) WHERE bic LIKE '%   '",
        "ALTER TABLE sample_2 ADD CHECK (bic NOT LIKE '% ')",
    )
    for day in (1, 1, 2):
        comparison.compare_statement("COPY sample (day, bic) FROM STDIN", copy_data=b"%d\tBKCHCNBJ\n" % day)
    comparison.run_setup("DELETE FROM sample RETURNING day, bic", "DROP TABLE sample")
    comparison.assert_no_difference(minimum_success_count=8)

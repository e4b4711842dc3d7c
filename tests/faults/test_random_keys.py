"""A table whose random keys exceed the cache, so that its trees have buckets."""

import random
import uuid

import psycopg
import pytest

from faults.scenario import wait_for_writable_primary

SELECT_ALL = "SELECT id, debtor, message FROM payments ORDER BY id"


def test_random_keys_survive_changes_and_a_failover(start_cluster):
    cluster = start_cluster(instance_count=2, cache_size="6MiB")
    generator = random.Random(1)
    rows = {}

    def copy_rows(connection, row_count):
        with connection.cursor().copy("COPY payments FROM STDIN") as copy:
            for _ in range(row_count):
                key = uuid.UUID(int=generator.getrandbits(128))
                rows[key] = (key, generator.randrange(100), generator.randbytes(200).hex())
                copy.write_row(rows[key])

    def check_rows(connection):
        assert connection.execute(SELECT_ALL).fetchall() == sorted(rows.values())
        query = "SELECT id FROM payments WHERE debtor = 7 ORDER BY debtor DESC, message DESC"
        debtor_rows = sorted((row for row in rows.values() if row[1] == 7), key=lambda row: row[2])
        assert connection.execute(query).fetchall() == [row[:1] for row in reversed(debtor_rows)]

    with cluster.connect("a.1") as first, cluster.connect("a.2") as second, cluster.connect("b.1") as reader:
        first.execute("CREATE TABLE payments (id uuid PRIMARY KEY, debtor int, message text)")
        first.execute("CREATE INDEX by_debtor ON payments (debtor, message)")
        for index in range(75):
            copy_rows(first if index < 60 else second, 200)
        reader.execute("SELECT wait_for_scn(%s)", second.execute("SELECT current_scn()").fetchone())
        with reader.transaction():
            reader.execute("SELECT current_scn()")
            snapshot_rows = sorted(rows.values())
            copy_rows(first, 5000)
            with first.transaction():
                copy_rows(first, 1000)
            first.execute("UPDATE payments SET message = message || 'longer' WHERE debtor < 10")
            second.execute("DELETE FROM payments WHERE debtor >= 90")
            assert reader.execute(SELECT_ALL).fetchall() == snapshot_rows
        for key, debtor, message in list(rows.values()):
            if debtor < 10:
                rows[key] = (key, debtor, message + "longer")
            elif debtor >= 90:
                del rows[key]
        check_rows(second)

    cluster.run_dev("kill", "a.storage")
    wait_for_writable_primary(cluster, "b")
    with cluster.connect("b.1") as connection:
        for key in generator.sample(sorted(rows), 50):
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute("INSERT INTO payments VALUES (%s, 0, '')", [key])
        copy_rows(connection, 1000)
        check_rows(connection)

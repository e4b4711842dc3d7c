"""gen_random_uuid() gives distinct values, and stores the ones that the client has seen."""

import pytest

SCHEMA = """
    DROP TABLE IF EXISTS sample;
    CREATE TABLE sample (id int PRIMARY KEY, first uuid DEFAULT gen_random_uuid(), second uuid);
    INSERT INTO sample (id) VALUES (1), (2)
"""
WRITES = [
    "INSERT INTO sample VALUES (3, DEFAULT, gen_random_uuid()), (1, DEFAULT, NULL),"
    " (4, gen_random_uuid(), gen_random_uuid()) ON CONFLICT (id) DO UPDATE SET second = gen_random_uuid()",
    "UPDATE sample SET first = DEFAULT, second = gen_random_uuid() WHERE id = 2",
]


@pytest.mark.parametrize("start", ["", "BEGIN", "BEGIN; SELECT * FROM sample WHERE id = 2 FOR UPDATE"])
def test_returned_values_are_stored(shared_cluster, start):
    values = []
    for instance, is_prepared in ("a.1", False), ("a.2", True), ("a.2", False):
        with shared_cluster.connect(instance) as connection:
            connection.execute(SCHEMA)
            connection.execute(start)
            returned_rows = [
                row
                for write in WRITES
                for row in connection.execute(write + " RETURNING *", prepare=is_prepared)
            ]
            connection.execute("COMMIT")
            assert connection.execute("SELECT * FROM sample ORDER BY id").fetchall() == sorted(returned_rows)
            values += [value for row in returned_rows for value in row[1:]]
            values += [row[0] for row in connection.execute("SELECT gen_random_uuid() FROM sample")]
    assert len(set(values)) == 36
    assert {value.version for value in values} == {4}


def test_defaults_of_a_large_copy_survive_a_rolled_back_update(shared_cluster):
    """The commit runs in slices, and repeats in one batch what the session has run in several."""
    with shared_cluster.connect("a.2") as connection:
        connection.execute(SCHEMA)
        with connection.transaction():
            with connection.cursor().copy("COPY sample (id, second) FROM STDIN") as copy:
                copy.write("".join(f"{key}\t{key:032}\n" for key in range(3, 20001)))
            with connection.transaction(force_rollback=True):
                connection.execute("UPDATE sample SET id = -id, first = DEFAULT")
            connection.execute("INSERT INTO sample VALUES (0)")
            expected_rows = connection.execute("SELECT id, first FROM sample").fetchall()
        assert connection.execute("SELECT id, first FROM sample").fetchall() == expected_rows
    assert [row[0] for row in expected_rows] == list(range(20001))
    assert len({row[1] for row in expected_rows}) == 20001

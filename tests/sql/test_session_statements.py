"""PREPARE, the cursors of a driver and binary COPY, compared with PostgreSQL."""

import psycopg
import pytest

PREPARED_STATEMENTS = [
    "CREATE TABLE sample (id int PRIMARY KEY, note text, is_open boolean)",
    "PREPARE add_row (int, text) AS INSERT INTO sample VALUES ($1, $2, $3) RETURNING *",
    "PREPARE add_row AS SELECT 1",
    "PREPARE list_rows AS SELECT * FROM sample WHERE id >= $1 ORDER BY id",
    "PREPARE invalid AS SELECT missing FROM sample",
    "EXECUTE add_row (1, 'a''b', true)",
    "EXECUTE add_row ('-2', NULL, 'no')",
    "EXECUTE add_row (1, 'again', NULL)",
    "EXECUTE add_row (3)",
    "EXECUTE add_row ('x', 'y', true)",
    "BEGIN; EXECUTE add_row (4, 'd', false); EXECUTE list_rows (-5); ROLLBACK",
    "EXECUTE list_rows (-5)",
    "DEALLOCATE list_rows",
    "EXECUTE list_rows (0)",
]
BINARY_COLUMNS = "id int, amount numeric(6,2), code char(3), body bytea, at timestamptz, tags text[]"
BINARY_ROWS = "(1, 1.5, 'ü', '\\x00ff', '2024-01-02 03:04Z', '{a,NULL}'), (2, NULL, NULL, NULL, NULL, NULL)"


def read_copy_messages(connection, query):
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT binary)") as copy:
        return [bytes(message) for message in copy]


def write_binary_copy(connection, data, chunk_size):
    """Returns the SQLSTATE, or None."""
    try:
        with connection.cursor().copy("COPY sample FROM STDIN (FORMAT binary)") as copy:
            for offset in range(0, len(data), chunk_size):
                copy.write(data[offset:offset + chunk_size])
    except psycopg.Error as error:
        return error.sqlstate
    return None


def test_prepare_and_execute(comparison):
    for statement in PREPARED_STATEMENTS:
        comparison.compare_statement(statement, None)
    comparison.assert_no_difference(minimum_success_count=8)


@pytest.mark.parametrize("is_held", [False, True])
def test_named_cursor_with_parameters(shared_cluster, is_held):
    with shared_cluster.connect() as connection, connection.transaction():
        with connection.cursor("numbers", withhold=is_held) as cursor:
            cursor.execute("SELECT n, %s FROM generate_series(1, %s) n", ["x", 1000])
            assert [column.name for column in cursor.description] == ["n", "?column?"]
            assert cursor.fetchone() == (1, "x")
            cursor.scroll(498)
            assert list(cursor) == [(number, "x") for number in range(500, 1001)]


def test_binary_copy(shared_cluster, postgres):
    outcomes = []
    for server in (shared_cluster, postgres):
        with server.connect() as connection:
            connection.execute(f"DROP TABLE IF EXISTS sample; CREATE TABLE sample ({BINARY_COLUMNS})")
            outcome = [read_copy_messages(connection, "TABLE sample")]
            connection.execute(f"INSERT INTO sample VALUES {BINARY_ROWS}")
            outcome.append(read_copy_messages(connection, "SELECT * FROM sample ORDER BY id"))
            data = b"".join(outcome[-1])
            invalid_inputs = (data[:-5], data + b"x", b"X" + data, data[:19] + b"\0\1", b"")
            for changed_data in (*invalid_inputs, data[:-2], data):
                connection.execute("DELETE FROM sample")
                outcome.append(write_binary_copy(connection, changed_data, 3))
            outcome.append(connection.execute("SELECT * FROM sample ORDER BY id").fetchall())
            connection.execute("DROP TABLE sample")
        outcomes.append(outcome)
    assert outcomes[0] == outcomes[1]
    assert len(outcomes[0][-1]) == 2


@pytest.mark.parametrize("is_in_block", [False, True])
def test_execute_keeps_the_meaning_of_its_statement(comparison, is_in_block):
    comparison.run_setup(
        "CREATE TABLE sample (id int, due timestamptz, note text, day date)",
        "SET TimeZone = 'UTC'",
        "PREPARE add(int, text, date) AS INSERT INTO sample VALUES ($1, '2027-01-01 00:00', $2, $3)",
        "PREPARE list AS SELECT * FROM sample",
        "PREPARE remove AS DELETE FROM sample WHERE id = 1 RETURNING *",
        "SET TimeZone = 'Asia/Tokyo'",
    )
    for statement in [
        "EXECUTE add(1, 1e3, NULL)",
        "EXECUTE add(4.5, .50, '2027-01-02')",
        "EXECUTE add(-2.5, true, NULL)",
        "EXECUTE add(3000000000, NULL, NULL)",
        "EXECUTE add(true, NULL, NULL)",
        "EXECUTE add(1, NULL, 20270102)",
        "EXECUTE list",
        "EXECUTE remove",
        "ALTER TABLE sample ADD amount int",
        "EXECUTE list",
        "EXECUTE remove",
        "ALTER TABLE sample DROP amount",
        "EXECUTE list",
    ]:
        if is_in_block:
            comparison.run_setup("BEGIN")
        comparison.compare_statement(statement)
        if is_in_block:
            comparison.run_setup("COMMIT")
    comparison.assert_no_difference(8)

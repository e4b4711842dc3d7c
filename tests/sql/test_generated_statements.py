"""Seeded differential tests against PostgreSQL 15."""

from sql.comparison import Comparison
from sql.generator import TIME_ZONES, TYPES, Generator
from sql.table_workload import TableWorkload


def set_time_zone(comparison: Comparison, seed: int) -> None:
    comparison.run_setup(f"SET TIME ZONE '{TIME_ZONES[seed % len(TIME_ZONES)]}'")


def test_constant_expressions(comparison, seed):
    generator = Generator(seed)
    set_time_zone(comparison, seed)
    for index in range(2000):
        expression = generator.make_expression(generator.random.choice(TYPES), 1 + index % 3)
        comparison.compare_protocols(f"SELECT {expression}")
    comparison.assert_no_difference(2000)


def test_column_expressions(comparison, seed):
    columns = {f"{type_name}_{index}": type_name for type_name in TYPES for index in (1, 2)}
    generator = Generator(seed, columns)
    set_time_zone(comparison, seed)
    definitions = ", ".join(f"{name} {generator.make_declared_type(columns[name])}" for name in columns)
    comparison.run_setup(f"CREATE TABLE sample (id int PRIMARY KEY, {definitions})", "BEGIN")
    comparison.run_setup(
        "INSERT INTO sample (id) VALUES " + ", ".join(f"({key})" for key in range(8)), "COMMIT"
    )
    for key in range(7):
        for name, type_name in columns.items():
            comparison.compare_statement(
                f"UPDATE sample SET {name} = $1 WHERE id = $2 RETURNING {name}",
                [generator.make_input(type_name), str(key)],
            )
    for index in range(2000):
        expression = generator.make_expression(generator.random.choice(TYPES), 1 + index % 2)
        comparison.compare_statement(
            f"SELECT {expression} FROM sample WHERE id = {index % 8}", [] if index % 3 else None
        )
    comparison.assert_no_difference(1000)


def test_table_statements(comparison, seed):
    set_time_zone(comparison, seed)
    for key_size in range(4):
        workload = TableWorkload(comparison, Generator(seed * 4 + key_size), key_size)
        workload.create_table()
        for _ in range(40):
            workload.run_round()
        comparison.compare_statement("ALTER TABLE sample ADD PRIMARY KEY (c0, c1, c2, amount)")
        comparison.compare_statement("COPY sample TO STDOUT")
    comparison.assert_no_difference(700)


def test_savepoints(comparison, seed):
    """Many statements fail, and each COMMIT has to reproduce their errors."""
    workload = TableWorkload(comparison, Generator(seed), seed % 3)
    workload.create_table()
    schema_changes = [
        "TRUNCATE sample", "CREATE TABLE sample2 (a int)", "DROP TABLE sample2", "TABLE sample2",
        "CREATE INDEX sample_amount ON sample (amount)", "DROP INDEX sample_amount",
    ]
    for _ in range(15):
        comparison.run_setup("BEGIN", "SAVEPOINT s0")
        for _ in range(30):
            name = f"s{workload.random.randint(1, 3)}"
            statement = workload.random.choice(
                [f"SAVEPOINT {name}", workload.make_write(), workload.make_write()] * 3
                + [f"RELEASE {name}", f"ROLLBACK TO {name}", workload.random.choice(schema_changes)]
            )
            if comparison.compare_statement(statement, workload.random.choice([None, []])).sqlstate:
                if comparison.compare_statement(f"ROLLBACK TO {name}").sqlstate:
                    comparison.run_setup("ROLLBACK TO s0")
            comparison.compare_statement("SELECT * FROM sample")
        comparison.run_setup("COMMIT", "SELECT * FROM sample")
    comparison.assert_no_difference(700)


def test_copy_data(comparison, seed):
    random = Generator(seed).random
    comparison.run_setup("CREATE TABLE sample (a text, b char(6))")
    fragments = [
        "a",
        "b",
        " ",
        "中",
        '"',
        '""',
        '"x,y"',
        '"\r\n"',
        "'",
        "\\",
        "\\\\",
        "\\N",
        "\\t",
        "\\101",
        "\\x4",
        "\\.",
        "N",
        "",
    ]
    for _ in range(300):
        options, delimiter = random.choice(
            [
                ("FORMAT text", "\t"),
                ("DELIMITER '|', NULL 'N', HEADER", "|"),
                ("FORMAT csv", ","),
                ("FORMAT csv, HEADER", ","),
                ("FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\\', NULL 'N'", ";"),
            ]
        )
        terminator = random.choice(["\n", "\r\n", "\r"])
        data = "".join(
            delimiter.join("".join(random.choices(fragments, k=random.randint(0, 2))) for _ in range(2))
            + random.choices(
                [terminator, "\n", "\r\n", "", f"{terminator}\\.{terminator}"], [20, 1, 1, 1, 1]
            )[0]
            for _ in range(random.randint(1, 3))
        )
        force = random.choice(["", ", FORCE_NULL (a)", ", FORCE_NOT_NULL (a)"]) if "csv" in options else ""
        if (
            comparison.compare_statement(
                f"COPY sample FROM STDIN ({options}{force})", copy_data=data.encode()
            ).sqlstate
            is None
        ):
            comparison.compare_statement(f"COPY sample TO STDOUT ({options})")
            comparison.compare_statement("DELETE FROM sample RETURNING *")
    comparison.assert_no_difference(300)

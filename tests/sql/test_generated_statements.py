"""Seeded differential tests against PostgreSQL 15."""

from sql.comparison import Comparison
from sql.generator import TIME_ZONES, TYPES, Generator, get_category, quote_literal

# Equal values of these types can differ in form, so which one a group or an extremum shows is unspecified.
EXACT_TYPES = {"numeric": "numeric(38,4)", "bpchar": "char(20)"}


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


class TableWorkload:
    """Statements on a table whose first `key_size` columns are the primary key."""

    def __init__(self, comparison: Comparison, generator: Generator, key_size: int) -> None:
        self.comparison = comparison
        self.generator = generator
        self.random = generator.random
        generator.columns = {f"c{index}": self.random.choice(TYPES) for index in range(4)} | {
            "amount": "numeric"
        }
        self.names = list(generator.columns)
        self.key = ", ".join(self.names[:key_size])

    def create_table(self) -> None:
        definitions = [
            f"{name} {EXACT_TYPES.get(type_name, type_name)}"
            for name, type_name in self.generator.columns.items()
        ]
        definitions[-1] = "amount numeric(30,2) DEFAULT 0.125 CHECK (amount <> 1)"
        definitions += [f"PRIMARY KEY ({self.key})"] if self.key else []
        self.comparison.run_setup(
            "DROP TABLE IF EXISTS sample", f"CREATE TABLE sample ({', '.join(definitions)})"
        )

    def make_value(self, name: str) -> str:
        literal = quote_literal(self.generator.make_input(self.generator.columns[name]))
        return self.random.choices([literal, "NULL", "DEFAULT"], [30, 1, 1])[0]

    def make_filter(self) -> str:
        return "WHERE " + self.generator.make_predicate(self.random.choice([0, 0, 1, 1, 2]))

    def make_insert(self) -> str:
        rows = ", ".join(
            f"({', '.join(map(self.make_value, self.names))})" for _ in range(self.random.randint(1, 3))
        )
        assignments = "amount = sample.amount + excluded.amount, c3 = excluded.c3"
        update = f"ON CONFLICT ({self.key}) DO UPDATE SET {assignments}"
        updates = [update, update + " WHERE sample.amount < excluded.amount"] if self.key else []
        conflict = self.random.choice(["", "ON CONFLICT DO NOTHING", *updates])
        return f"INSERT INTO sample VALUES {rows} {conflict} RETURNING *"

    def make_write(self) -> str:
        name = self.random.choice(self.names)
        return self.random.choice(
            [self.make_insert()] * 6
            + [
                f"UPDATE sample SET {name} = {self.make_value(name)} {self.make_filter()} RETURNING *",
                f"UPDATE sample s SET amount = s.amount / 3 + 0.005 {self.make_filter()} "
                "RETURNING amount * 2 AS doubled",
                f"DELETE FROM sample {self.make_filter()} AND {self.generator.make_predicate(0)} "
                "RETURNING c0, amount",
            ]
        )

    def make_ordered_read(self) -> str:
        """Returns only the sorted columns, so that ties are invisible."""
        count = self.random.randint(1, 3)
        names = self.random.choice(
            [self.names[:count], self.names[1:][:count], self.random.sample(self.names, count)]
        )
        directions = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
        directions = self.random.choice([directions, [self.random.choice(directions)]])
        order = ", ".join(
            f"{self.random.choice([name, index])} {self.random.choice(directions)}"
            for index, name in enumerate(names, 1)
        )
        window = self.random.choice(["", "LIMIT 3", "LIMIT 2 OFFSET 2", "OFFSET 5", "LIMIT 0", "FOR UPDATE"])
        return f"SELECT {', '.join(names)} FROM sample {self.make_filter()} ORDER BY {order} {window}"

    def make_unordered_read(self) -> str:
        name = self.random.choice(self.names)
        is_number = "numeric" in get_category(self.generator.columns[name])
        aggregate = f"{self.random.choice(['count', 'min', 'max'] + ['sum', 'avg'] * is_number)}({name})"
        group = self.random.choice(self.names)
        return self.random.choice(
            [
                f"SELECT * FROM sample {self.make_filter()}",
                f"SELECT {aggregate} FROM sample {self.make_filter()}",
                f"SELECT {group}, {aggregate}, count(*), sum(amount) FROM sample {self.make_filter()} "
                "GROUP BY 1",
                f"SELECT {name} IS NULL, {aggregate} FROM sample GROUP BY {group}, c0 HAVING count(*) < 3",
            ]
        )

    def run_step(self) -> None:
        parameters = self.random.choice([None, []])
        self.comparison.compare_statement(self.make_write(), parameters)
        self.comparison.compare_statement(self.make_ordered_read(), parameters, is_ordered=True)
        self.comparison.compare_statement(self.make_unordered_read(), parameters)


def test_table_statements(comparison, seed):
    set_time_zone(comparison, seed)
    for key_size in range(4):
        workload = TableWorkload(comparison, Generator(seed * 4 + key_size), key_size)
        workload.create_table()
        for _ in range(40):
            workload.run_step()
            comparison.run_setup("BEGIN")
            for _ in range(2):
                workload.run_step()
            comparison.run_setup(workload.random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        comparison.compare_statement("ALTER TABLE sample ADD PRIMARY KEY (c0, c1, c2, amount)")
        comparison.compare_statement("COPY sample TO STDOUT")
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

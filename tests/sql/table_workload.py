"""Random statements on one table."""

from sql.comparison import Comparison
from sql.generator import TYPES, Generator, get_category, quote_literal

# Equal values of these types can differ in form, so which one a group or an extremum shows is unspecified.
EXACT_TYPES = {"numeric": "numeric(38,4)", "bpchar": "char(20)", "interval": "interval month"}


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
        self.conflict_targets = {"sample_pkey": self.key} if self.key else {}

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
        updates = [
            f"ON CONFLICT ({target}) DO UPDATE SET {assignments}{condition}"
            for target in self.conflict_targets.values()
            for condition in ("", " WHERE sample.amount < excluded.amount")
        ]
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
        parameters = self.random.choice([None, ()])
        self.comparison.compare_statement(self.make_write(), parameters)
        self.comparison.compare_statement(self.make_ordered_read(), parameters, is_ordered=True)
        self.comparison.compare_statement(self.make_unordered_read(), parameters)

    def run_round(self) -> None:
        self.run_step()
        self.comparison.run_setup("BEGIN")
        for _ in range(2):
            self.run_step()
        self.comparison.run_setup(self.random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))

"""Compares indexes, UNIQUE and ALTER TABLE with PostgreSQL 15, and changes tables under open sessions."""

import concurrent.futures
import json

import psycopg
import pytest

from sql.comparison import read_statements
from sql.generator import TYPES, Generator, quote_literal
from sql.table_workload import EXACT_TYPES, TableWorkload


class IndexedWorkload(TableWorkload):
    """A TableWorkload whose table gains and loses indexes and checks, and gains columns."""

    def make_value(self, name: str) -> str:
        return "NULL" if name not in self.key and self.random.random() < 0.15 else super().make_value(name)

    def make_filter(self) -> str:
        """Often has a condition on each of several columns, as an index on them can use."""
        conditions = []
        for name in self.random.sample(self.names, self.random.choice([0, 1, 2])):
            values = ", ".join(self.generator.make_literal(self.generator.columns[name]) for _ in range(5))
            forms = [f"{name} IS NULL", f"{name} IN ({values})", f"{name} = ANY (ARRAY[{values}, NULL])"]
            conditions.append(self.random.choice(forms))
        return " AND ".join([self.random.choice([super().make_filter(), "WHERE true"]), *conditions])

    def replace_index(self) -> None:
        name = f"sample_{self.random.randrange(4)}"
        self.comparison.compare_statement(f"DROP INDEX {name}")
        self.conflict_targets.pop(name, None)
        columns = self.random.sample(self.names[:3] + self.names[-2:], self.random.choice([1, 1, 2, 3]))
        orders = ["", "", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
        elements = ", ".join(f"{column} {self.random.choice(orders)}" for column in columns)
        kind = self.random.choice(["INDEX", "UNIQUE INDEX"])
        outcome = self.comparison.compare_statement(
            f"CREATE {kind} {name} ON sample ({elements})", self.random.choice([None, []])
        )
        if kind == "UNIQUE INDEX" and outcome.sqlstate is None:
            self.conflict_targets[name] = ", ".join(columns)

    def add_column(self) -> None:
        name, type_name = f"c{len(self.names)}", self.random.choice(TYPES)
        default = self.random.choice(["NULL", quote_literal(self.generator.make_input(type_name))])
        statement = f"ALTER TABLE sample ADD {name} {EXACT_TYPES.get(type_name, type_name)} DEFAULT {default}"
        if self.comparison.compare_statement(statement).sqlstate is None:
            self.generator.columns[name] = type_name
            self.names.append(name)

    def replace_check(self) -> None:
        condition = f"{self.generator.make_predicate(0)} OR c0 IS NOT NULL"
        self.comparison.compare_statement(
            f"ALTER TABLE sample DROP CONSTRAINT IF EXISTS rule, ADD CONSTRAINT rule CHECK ({condition})"
        )


@pytest.mark.parametrize("parameters", [None, []], ids=["simple", "extended"])
def test_listed_schema_changes(comparison, parameters):
    for statement in read_statements("schema_changes.sql"):
        comparison.compare_statement(statement, parameters, compares_error_fields=True)
    comparison.assert_no_difference(70)


def test_generated_statements_on_changing_table(comparison, seed):
    for key_size in range(3):
        workload = IndexedWorkload(comparison, Generator(seed * 3 + key_size), key_size)
        workload.create_table()
        for round_index in range(30):
            workload.replace_index()
            if round_index % 6 == 5:
                workload.add_column()
                workload.replace_check()
            workload.run_round()
        comparison.compare_statement("ALTER TABLE sample ADD PRIMARY KEY (c0, c1, c2, amount)")
        workload.run_round()
        comparison.compare_statement("COPY sample TO STDOUT")
    comparison.assert_no_difference(400)


@pytest.mark.parametrize("parameters", [None, []], ids=["simple", "extended"])
def test_changes_that_need_many_transactions(comparison, parameters):
    comparison.run_setup("CREATE TABLE sample (a int PRIMARY KEY, b int, c int)")
    rows = "".join(f"{number}\t{number % 4999}\t{number % 7}\n" for number in range(5000))
    comparison.compare_statement("COPY sample FROM STDIN", copy_data=rows.encode())
    for statement in [
        "CREATE UNIQUE INDEX by_b ON sample (b)",
        "DROP INDEX by_b",
        "ALTER TABLE sample ADD d int DEFAULT 4999, ADD CHECK (a < d)",
        "INSERT INTO sample VALUES (5000, 1, NULL) RETURNING *",
        "ALTER TABLE sample ALTER c SET NOT NULL",
        "DELETE FROM sample WHERE a >= 4999",
        "ALTER TABLE sample ADD UNIQUE (b), ADD d int DEFAULT 4999 CHECK (a < d), ALTER c SET NOT NULL",
        "CREATE INDEX CONCURRENTLY ON sample (c, b DESC)",
        "INSERT INTO sample VALUES (-1, 4998, 0)",
        "SELECT count(*), sum(a), sum(d) FROM sample WHERE c IN (1, 2) AND b > 100",
        "SELECT * FROM sample WHERE c = 3 ORDER BY b DESC LIMIT 3",
    ]:
        comparison.compare_statement(statement, parameters, compares_error_fields=True)
    comparison.compare_statement("COPY sample (a, b, c) FROM STDIN", copy_data=b"-1\t-1\t0\n-2\t-1\t0\n")
    comparison.compare_statement("COPY sample (a, b, c) FROM STDIN", copy_data=b"-1\t-1\t0\n-2\t-2\t0\n")
    comparison.compare_statement("SELECT * FROM sample WHERE b < 0")
    comparison.assert_no_difference(10)


def test_open_sessions_continue_after_a_change(shared_cluster):
    insert = "INSERT INTO transfers (id, code) VALUES (%s, %s)"
    with (
        shared_cluster.connect("a.1") as migration,
        shared_cluster.connect("a.2") as writer,
        shared_cluster.connect("a.3") as reader,
    ):
        migration.execute("CREATE TABLE transfers (id int PRIMARY KEY, code varchar(2))")
        writer.execute(insert, [1, "a"], prepare=True)
        reader.execute("BEGIN READ ONLY")
        assert reader.execute("SELECT * FROM transfers").fetchall() == [(1, "a")]
        writer.execute("BEGIN")
        writer.execute(insert, [2, "b"], prepare=True)

        migration.execute("ALTER TABLE transfers ADD fee int DEFAULT 5, ADD UNIQUE (code)")
        migration.execute("ALTER TABLE transfers ALTER fee SET DEFAULT 6, ALTER code TYPE varchar(4)")

        writer.execute("COMMIT")
        writer.execute(insert, [3, "long"], prepare=True)
        with pytest.raises(psycopg.errors.UniqueViolation):
            writer.execute(insert, [4, "b"], prepare=True)
        assert reader.execute("SELECT * FROM transfers WHERE code = 'a'").fetchall() == [(1, "a")]
        reader.execute("COMMIT")
        rows = reader.execute("SELECT * FROM transfers WHERE code >= 'a'").fetchall()
        assert rows == [(1, "a", 5), (2, "b", 6), (3, "long", 6)]
        migration.execute("DROP TABLE transfers")


def test_locking_reads_through_an_index_lose_no_update(shared_cluster):
    def add_to_balance(instance):
        with shared_cluster.connect(instance) as connection:
            for _ in range(20):
                with connection.transaction():
                    query = "SELECT balance FROM members WHERE code = 'a' FOR UPDATE"
                    (balance,) = connection.execute(query).fetchone()
                    connection.execute("UPDATE members SET balance = %s WHERE id = 1", [balance + 1])

    with shared_cluster.connect() as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        connection.execute("CREATE TABLE members (id int PRIMARY KEY, code text UNIQUE, balance int UNIQUE)")
        connection.execute("INSERT INTO members VALUES (1, 'a', 0)")
        list(executor.map(add_to_balance, ["a.1", "a.2", "a.3"]))
        assert connection.execute("SELECT * FROM members WHERE balance >= 0").fetchall() == [(1, "a", 60)]
        connection.execute("DROP TABLE members")


def test_redo_dump_lists_the_statements_that_changed_the_catalog(shared_cluster):
    statements = [
        "CREATE SCHEMA listed",
        "CREATE TYPE color AS ENUM ('red')",
        "CREATE SEQUENCE numbers",
        "SELECT setval('listed.numbers', 70, false)",
        f"CREATE FUNCTION get_text() RETURNS text LANGUAGE sql AS $$SELECT '{'x' * 9000}'$$",
        "REVOKE EXECUTE ON FUNCTION get_text FROM PUBLIC",
        "CREATE ROLE listed_role PASSWORD 'secret'",
        "DROP ROLE listed_role",
        "DROP SCHEMA listed CASCADE",
    ]
    with shared_cluster.connect() as connection:
        connection.execute(statements[0])
        (first_scn,) = connection.execute("SELECT last_commit_scn()").fetchone()
        connection.execute("SET search_path = listed")
        connection.execute("CREATE SCHEMA IF NOT EXISTS listed")
        connection.execute(f"BEGIN; SAVEPOINT s; CREATE SEQUENCE undone; ROLLBACK TO s; {statements[1]}; END")
        for statement in statements[2:]:
            connection.execute(statement)
    lines = shared_cluster.run_command("redo", "dump", "--site", "a", "--from-scn", first_scn).stdout
    listed = [item for line in lines.splitlines() for item in json.loads(line).get("statements", [])]
    assert [item["sql"] for item in listed] == [text.replace("'secret'", "?") for text in statements]
    assert [item["search_path"] for item in listed[:2]] == [["public"], ["listed"]]


def test_redo_dump_shows_each_row_with_the_definition_of_its_time(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE dumped (id int PRIMARY KEY, code text UNIQUE)")
        (first_scn,) = connection.execute("SELECT last_commit_scn()").fetchone()
        for statement in [
            "INSERT INTO dumped VALUES (1, 'a')",
            "ALTER TABLE dumped ADD fee int DEFAULT 5; ALTER TABLE dumped RENAME code TO name",
            "ALTER TABLE dumped RENAME TO dumped2",
            "UPDATE dumped2 SET name = 'b'",
            "DROP TABLE dumped2",
        ]:
            connection.execute(statement)
    lines = shared_cluster.run_command("redo", "dump", "--site", "a", "--from-scn", first_scn).stdout
    changes = [change for line in lines.splitlines() for change in json.loads(line)["changes"]]
    assert [
        (change["operation"], change["table"], change.get("index") or change.get("values"))
        for change in changes
    ] == [
        ("create", "dumped", None),
        ("create_index", "dumped", "dumped_code_key"),
        ("insert", "dumped", {"id": "1", "code": "a"}),
        ("alter", "dumped", None),
        ("alter", "dumped2", None),
        ("update", "dumped2", {"id": "1", "name": "b", "fee": "5"}),
        ("drop", "dumped2", None),
        ("drop_index", "dumped2", "dumped_code_key"),
    ]

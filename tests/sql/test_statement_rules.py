"""Compares the rules of each clause with PostgreSQL 15, and checks the answer outside the subset."""

import psycopg
import pytest

from sql.comparison import read_statements


@pytest.mark.parametrize("parameters", [None, []], ids=["simple", "extended"])
def test_supported_statements(comparison, parameters):
    for statement in read_statements("supported.sql"):
        comparison.compare_statement(statement, parameters, is_ordered="ORDER BY" in statement)
    comparison.assert_no_difference(80)


def test_copy_options(comparison):
    for statement in read_statements("copy_options.sql"):
        comparison.compare_statement(statement)
    comparison.assert_no_difference(5)


def test_parameter_inference(comparison):
    comparison.run_setup(
        "CREATE TABLE sample (a bigint PRIMARY KEY, b varchar(5), c char(2), d numeric(5,2))"
    )
    for statement in [
        "INSERT INTO sample VALUES ($1, $2) RETURNING *",
        "INSERT INTO sample VALUES ($1, $1, $2)",
        "INSERT INTO sample (a, d) VALUES ($1 + 1, $2), (5, $2) RETURNING d",
        "INSERT INTO sample VALUES ($1) ON CONFLICT (a) DO UPDATE SET c = $2 RETURNING c",
        "UPDATE sample SET b = $1, d = d + $2 RETURNING *",
        "UPDATE sample SET b = $1 WHERE a = $1 OR c = $2",
        "SELECT $1, a FROM sample WHERE a = $1 LIMIT $2",
        "SELECT a FROM sample WHERE b = $1 AND c IN ($2, 'x')",
        "SELECT a FROM sample ORDER BY $1, a OFFSET $2",
        "SELECT $2",
        "SELECT $1 IS NULL, $2",
        "SELECT $1 IS NULL, $1 = 1, $2",
        "SELECT $1::int IS NULL OR $1 = $2",
        "SELECT $1::varchar(1), $2::numeric(2,1)",
        "SELECT integer $1, $2",
        "SELECT $0, $1",
    ]:
        comparison.compare_statement(statement, ["1", "2"])
    comparison.assert_no_difference(10)


def test_default_keeps_the_time_zone_of_its_definition(comparison):
    comparison.run_setup(
        "SET TIME ZONE 'Asia/Shanghai'",
        "CREATE TABLE sample (a timestamptz DEFAULT '2024-01-01')",
        "SET TIME ZONE 'UTC'",
        "INSERT INTO sample DEFAULT VALUES RETURNING a",
    )
    comparison.assert_no_difference(4)


def test_unsupported_statements_name_the_construct(shared_cluster):
    with shared_cluster.connect("a.1") as connection:
        connection.execute(
            "DROP TABLE IF EXISTS sample, sample2; CREATE TABLE sample (a int PRIMARY KEY, b text)"
        )
        for line in read_statements("unsupported.sql"):
            statement, construct = line.split(" -- ")
            with pytest.raises(psycopg.errors.FeatureNotSupported, match=construct):
                connection.execute(statement)


def test_replication_view_supports_queries(shared_cluster):
    query = "SELECT role, count(*) FROM redoguard_replication WHERE site = 'b' GROUP BY role"
    with shared_cluster.connect("a.1") as connection:
        assert connection.execute(query).fetchall() == [("synchronous", 4)]

import psycopg
import pytest

from harness import Cluster


@pytest.mark.parametrize("prefix", ["", "BEGIN; "])
def test_violation_names_table_column_and_constraint(shared_cluster: Cluster, prefix: str) -> None:
    expected_fields = {
        "(1, 1), (1, 1)": (None, "fees_pkey"),
        "(1, 0)": (None, "fees_amount_check"),
        "(1, NULL)": ("amount", None),
    }
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE fees (id int PRIMARY KEY, amount int NOT NULL CHECK (amount > 0))")
        for rows, expected in expected_fields.items():
            with pytest.raises(psycopg.IntegrityError) as raised:
                connection.execute(f"{prefix}INSERT INTO fees VALUES {rows}")
            fields = raised.value.diag
            assert (fields.schema_name, fields.table_name) == ("public", "fees")
            assert (fields.column_name, fields.constraint_name) == expected
            connection.execute("ROLLBACK")
        connection.execute("DROP TABLE fees")


def test_violation_names_the_schema_of_its_table(shared_cluster: Cluster) -> None:
    with shared_cluster.connect() as connection:
        connection.execute("CREATE SCHEMA tariffs; CREATE TABLE tariffs.fees (id int PRIMARY KEY)")
        with pytest.raises(psycopg.IntegrityError) as raised:
            connection.execute("INSERT INTO tariffs.fees VALUES (1), (1)")
        connection.execute("DROP SCHEMA tariffs CASCADE")
    assert (raised.value.diag.schema_name, raised.value.diag.table_name) == ("tariffs", "fees")


def test_changed_result_type_names_the_routine_that_drivers_expect(shared_cluster: Cluster) -> None:
    with shared_cluster.connect() as connection, shared_cluster.connect() as migration:
        migration.execute("CREATE TABLE codes (code varchar(10))")
        connection.execute("SELECT code FROM codes", prepare=True)
        migration.execute("DROP TABLE codes; CREATE TABLE codes (code varchar(20))")
        with pytest.raises(psycopg.errors.FeatureNotSupported) as raised:
            connection.execute("SELECT code FROM codes", prepare=True)
        assert raised.value.diag.source_function == "RevalidateCachedQuery"

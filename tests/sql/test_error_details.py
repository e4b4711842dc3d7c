"""The detail of a violation shows only what the role may read. scripts/acting_roles.sql has unique keys."""

import psycopg
import pytest

SETUP = """
    CREATE ROLE filer; CREATE SCHEMA details; GRANT USAGE ON SCHEMA details TO filer;
    SET search_path = details;
    CREATE TABLE holders (id int PRIMARY KEY, tax_id text UNIQUE);
    CREATE TABLE filings (tax_id text REFERENCES holders (tax_id));
    CREATE TABLE drafts (tax_id text REFERENCES holders (tax_id) INITIALLY DEFERRED);
    CREATE TABLE ledger (day int) PARTITION BY RANGE (day);
    INSERT INTO holders VALUES (1, 'secret'); INSERT INTO filings VALUES ('secret');
    GRANT INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA details TO filer"""
VIOLATIONS = [
    "DELETE FROM holders",
    "UPDATE filings SET tax_id = 'other'",
    "INSERT INTO drafts VALUES ('other')",
    "INSERT INTO ledger VALUES (1)",
]


def list_details(connection):
    details = []
    connection.execute(SETUP)
    try:
        for privileges in ("(id) ON holders", "(tax_id) ON holders", "ON filings, ledger"):
            connection.execute(f"RESET ROLE; GRANT SELECT {privileges} TO filer")
            connection.execute("SET ROLE filer")
            for statement in VIOLATIONS:
                with pytest.raises(psycopg.IntegrityError) as raised:
                    connection.execute(statement)
                details.append(raised.value.diag.message_detail)
    finally:
        connection.execute("RESET ROLE; DROP SCHEMA details CASCADE; DROP ROLE filer")
    return details


def test_details_equal_those_of_postgresql(shared_cluster, postgres):
    with shared_cluster.connect("a.1") as actual, postgres.connect() as expected:
        assert list_details(actual) == list_details(expected)

"""Sends the same seeded random message sequences to RedoGuard and PostgreSQL, and compares every response."""

import os
import random
from typing import Any

import pytest

from drivers.wire import (
    WireClient, make_bind, make_describe, make_execute, make_message, make_parse, make_query,
)
from harness import Cluster, PostgresServer

SEED_COUNT = int(os.environ.get("REDOGUARD_PROTOCOL_SEED_COUNT", "4"))
ROUND_TRIP_COUNT = 400
SETUP = """
    DROP TABLE IF EXISTS protocol_rows;
    CREATE TABLE protocol_rows (id int PRIMARY KEY, n int CHECK (n < 30))
"""
DATA_STATEMENTS = [
    "INSERT INTO protocol_rows VALUES ({}, {})",
    "INSERT INTO protocol_rows VALUES ({}, 1) ON CONFLICT DO NOTHING RETURNING id",
    "UPDATE protocol_rows SET n = n + {} WHERE id = {}",
    "UPDATE protocol_rows SET n = 2 WHERE id >= {} RETURNING 1 AS one",
    "DELETE FROM protocol_rows WHERE id = {}",
    "SELECT id, n FROM protocol_rows WHERE id >= {} ORDER BY id",
    "SELECT count(*), sum(n) FROM protocol_rows",
    "SELECT n FROM protocol_rows WHERE id = {} FOR UPDATE",
    "SELECT 1 AS one",
    "INSERT INTO protocol_rows VALUES ({}, 2) RETURNING id",
]
SESSION_STATEMENTS = [
    "BEGIN", "BEGIN", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK", "SET application_name = 'first'",
    "SET application_name = 'second'", "SHOW application_name", "DEALLOCATE ALL", "DEALLOCATE s1",
    "SELECT * FROM missing_table", "",
]
SAVEPOINT_STATEMENTS = [
    "SAVEPOINT first", "SAVEPOINT second", "SAVEPOINT second", "RELEASE first", "RELEASE second",
    "ROLLBACK TO first", "ROLLBACK TO second",
]


class RoundTripGenerator:
    def __init__(self, seed: int, has_savepoints: bool) -> None:
        self.has_savepoints = has_savepoints
        self.random = random.Random(seed)
        self.portal_number = 0

    def choose_template(self) -> str:
        if self.has_savepoints and self.random.random() < 0.3:
            return self.random.choice(SAVEPOINT_STATEMENTS)
        return self.random.choice(DATA_STATEMENTS if self.random.random() < 0.65 else SESSION_STATEMENTS)

    def choose_values(self, count: int) -> list[str]:
        return [str(self.random.randrange(12)) for _ in range(count)]

    def make_simple_query(self) -> bytes:
        templates = [self.choose_template() for _ in range(self.random.randint(1, 4))]
        return make_query("; ".join(template.format(*self.choose_values(2)) for template in templates))

    def make_execution(self, template: str) -> bytes:
        """Runs `template` through the extended protocol. Only a data statement can get a name."""
        is_data = template in DATA_STATEMENTS
        name = f"s{DATA_STATEMENTS.index(template)}" if is_data and self.random.random() < 0.15 else ""
        needs_parse = not name or self.random.random() < 0.5
        messages = make_parse(template.format("$1", "$2"), name) if needs_parse else b""
        if self.random.random() < 0.2:
            messages += make_describe(b"S", name)
        portal = ""
        if is_data and self.random.random() < 0.3:
            self.portal_number += 1
            portal = f"p{self.portal_number}"
        parameters = self.choose_values(template.count("{}"))
        if parameters and self.random.random() < 0.02:
            parameters[0] = "not a number"
        messages += make_bind(parameters, name, portal, self.random.randrange(2))
        if self.random.random() < 0.5:
            messages += make_describe(b"P", portal)
        messages += make_execute(portal, self.random.choice([0, 0, 1, 2]) if is_data else 0)
        # After a suspended write, PostgreSQL hides the changed rows from later writes until the next Parse.
        return messages + (make_parse("") if "RETURNING" in template else b"")

    def make_pipeline(self) -> bytes:
        steps = []
        for _ in range(self.random.randint(1, 4)):
            choice = self.random.random()
            if choice < 0.08:
                steps.append(make_execute(f"p{self.portal_number}", self.random.randrange(3)))
            elif choice < 0.12:
                steps.append(make_message(b"H"))
            elif choice < 0.16:
                steps.append(make_message(b"C", b"Ss%d\0" % self.random.randrange(len(DATA_STATEMENTS))))
            else:
                steps.append(self.make_execution(self.choose_template()))
        if self.random.random() < 0.3:
            steps = [self.make_execution("BEGIN"), *steps, self.make_execution("COMMIT")]
        return b"".join(steps) + make_message(b"S")

    def make_recovery(self) -> bytes:
        if not self.has_savepoints:
            return make_query("ROLLBACK")
        restart = "ROLLBACK; BEGIN; SAVEPOINT first; SAVEPOINT second"
        return make_query(self.random.choice(["ROLLBACK TO first", "ROLLBACK TO second"] * 2 + [restart]))

    def make_round_trip(self, is_idle: bool) -> bytes:
        if self.has_savepoints and is_idle and self.random.random() < 0.7:
            return make_query("BEGIN; SAVEPOINT first; SAVEPOINT second")
        return self.make_simple_query() if self.random.random() < 0.35 else self.make_pipeline()


def drop_description_before_error(responses: list[tuple[bytes, Any]]) -> list[tuple[bytes, Any]]:
    """A failing statement of a Query message may have sent its RowDescription; clients ignore it."""
    return [
        response for response, following in zip(responses, [*responses[1:], (b"", b"")])
        if (response[0], following[0]) != (b"T", b"E")
    ]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("has_savepoints", [False, True], ids=["plain", "savepoints"])
def test_responses_equal_postgresql(
    shared_cluster: Cluster, postgres: PostgresServer, seed: int, has_savepoints: bool
) -> None:
    generator = RoundTripGenerator(seed, has_savepoints)
    with (
        WireClient(postgres.connect()) as expected_server,
        WireClient(shared_cluster.connect()) as actual_server,
    ):
        for server in (expected_server, actual_server):
            assert server.exchange_messages(make_query(SETUP))[-2] == (b"C", b"CREATE TABLE\0")
        status = b"I"
        for index in range(ROUND_TRIP_COUNT):
            recovers = status == b"E" and index % 2 == 0
            messages = generator.make_recovery() if recovers else generator.make_round_trip(status == b"I")
            expected = drop_description_before_error(expected_server.exchange_messages(messages))
            actual = drop_description_before_error(actual_server.exchange_messages(messages))
            assert actual == expected, f"round trip {index}: {messages!r}"
            status = expected[-1][1]

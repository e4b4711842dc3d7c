"""Compares intervals and date_trunc with PostgreSQL 15."""

import itertools

import pytest

from sql.generator import TIME_UNITS, TIME_ZONES, VALUES, Generator, quote_literal

INPUTS = [
    "", "x", "1", "1.5", ".5", "-.5", "1 2", "1 2:03", "-1 +2:03:04", "1:2", "1:2.5", "1:60", "1:00:61",
    "1-12", "-1-2", "1-2 3 4:05:06", "@ 1 day ago", "1 ago", "ago", "day", "1 day 1 day", "1 hour 1:00",
    "- 1 day", "1 day, 2 hours", "1 DAYS", "1 quarter", "1.5 sec 1 ms", "1 sec 1 ms 1.5 us", "1 2 hours",
    "1 decade 1 century 1 millennium", "2147483647 days", "2147483648 days", "-2147483648 days ago",
    "100:00", "1h30m", "178956971 years", "9223372036854775808 us",
    "2562047789 hours", "infinity", "1e3", "1/2", "1 日", "P", "PT", "P1W", "PT-1.5H", "P1.5Y", "P1H", "p1d",
    "0 years 0 mons 1 days 2 hours 3 mins 4.5 secs", "-1 days, 23:59:59", "1 days 0.000000 seconds",
    "P1000000.1W", "P-3.3W", "P1.D", "P-.5D",
]
FIELDS = ["", "year", "month", "day", "hour", "day to minute", "minute to second", "second(0)"]
# The last ones are around changes of the UTC offset in the zones of the tests.
TIMESTAMPS = VALUES["timestamp"] + [
    "2024-01-31 10:00", "4714-11-25 00:00 BC", "294276-12-30", "2024-03-09 02:30", "2024-02-10 02:30",
    "2024-11-02 01:30", "2024-11-03 05:30Z", "2024-11-03 06:30Z", "2024-04-06 01:45", "2024-04-06 15:10Z",
    "2018-11-04 12:00", "2018-11-03 00:30",
]


def test_input(comparison):
    for text, fields in itertools.product(INPUTS, FIELDS):
        comparison.compare_protocols(f"SELECT interval {quote_literal(text)} {fields}")
    comparison.run_setup("SELECT interval '9223372036854775807 us', interval '-9223372036854775808 us'")
    comparison.assert_no_difference(300)


def test_fractions(comparison, seed):
    random = Generator(seed).random
    for _ in range(200):
        text = " ".join(
            f"{random.uniform(-50, 50):.{random.randrange(8)}f} {unit}"
            for unit in random.sample(TIME_UNITS, 3)
        )
        factor = f"{random.uniform(-9, 9):.3f}"
        comparison.compare_statement(f"SELECT $1::interval, $1 * {factor}, ($1 / {factor})::text", [text])
    comparison.assert_no_difference(100)


@pytest.mark.parametrize("time_zone", [*TIME_ZONES[1:5], "America/Sao_Paulo"])
def test_calendar_arithmetic(comparison, time_zone):
    comparison.run_setup(f"SET TIME ZONE '{time_zone}'")
    for text, type_name in itertools.product(TIMESTAMPS, ["date", "timestamp", "timestamptz"]):
        value = f"{type_name} '{text}'"
        for interval in [*VALUES["interval"], "178000000 years", "2000000000 days"]:
            offset = f"interval '{interval}'"
            comparison.compare_statement(f"SELECT {offset} + {value}, {value} - {offset}")
        for unit in TIME_UNITS:
            comparison.compare_statement(f"SELECT date_trunc('{unit}', {value})")
        comparison.compare_statement(f"SELECT {value} - timestamptz '2024-03-01 12:00'")
        comparison.compare_statement(f"SELECT date_trunc('DAY', {value}, 'Europe/Berlin')")
    comparison.assert_no_difference(1400)


def test_fraction_that_rounds_to_a_change_of_the_offset(comparison):
    for text in ("2024-03-10 02:59:59", "2024-11-03 00:59:59"):
        comparison.compare_statement(f"SELECT timestamptz '{text}.9999999 America/New_York'", [])
    comparison.assert_no_difference(2)


def test_columns_and_functions(comparison):
    for statement in [
        "CREATE TABLE sample (a interval PRIMARY KEY, b interval hour DEFAULT '2',"
        " c timestamptz CHECK (c + a > c - interval '1 year'))",
        "INSERT INTO sample (a) VALUES ('1 mon'), ('24:00'), ('-1 day 1 sec') RETURNING *",
        "INSERT INTO sample (a) VALUES ('30 days')",
        "INSERT INTO sample VALUES ('-2 years', '1', '2024-01-01')",
        "INSERT INTO sample VALUES ('5', '1:59', date_trunc('day', '2024-01-01 20:00', 'Asia/Shanghai'))",
        "SELECT * FROM sample WHERE a = '1 day'",
        "SELECT * FROM sample WHERE a > '0' ORDER BY a DESC",
        "SELECT sum(a), avg(a), min(a), max(b) FROM sample",
        "SELECT date_trunc('fortnight', c) FROM sample",
        "SELECT date_trunc('day', c, 'No/Zone') FROM sample",
        "SELECT date_trunc('day', '2024-01-01')",
    ]:
        comparison.compare_statement(statement, is_ordered=True)
    comparison.compare_statement("COPY sample (a, b) FROM STDIN", copy_data=b"P1Y\t3\n")
    comparison.compare_statement("COPY sample TO STDOUT")
    comparison.assert_no_difference(9)


def test_untyped_factor_is_accepted(comparison):
    actual, expected = (
        connection.exec_params(b"SELECT $1 * interval '1 day' / $2", [b"2.5", b"4"]).get_value(0, 0)
        for connection in comparison.connections
    )
    assert actual == expected == b"15:00:00"

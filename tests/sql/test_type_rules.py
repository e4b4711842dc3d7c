"""Compares type resolution and input syntax with PostgreSQL 15, for every type and pair of types."""

import itertools
import struct

import pytest

from sql.generator import DATETIME_TYPES, TIME_ZONES, TYPES, VALUES, quote_literal

OPERANDS = {
    f"{quote_literal(VALUES[type_name][2])}::{type_name}": VALUES[type_name][2] for type_name in TYPES
}

MALFORMED_INPUTS = [
    "",
    " ",
    "x",
    "+",
    "-",
    "+-1",
    "--1",
    " +1 ",
    "1 1",
    "1.",
    ".5",
    ".",
    "1e",
    "1e+2",
    "1e 2",
    "1e1000000000000",
    "0x1",
    "1_0",
    "1,000.00",
    "32768",
    "-32769",
    "2147483648",
    "9223372036854775808",
    "-9223372036854775809",
    "99999999999999999999x",
    "tr",
    "o",
    "of",
    "truee",
    "10",
    "\\x0",
    "\\xzz",
    "\\x0 0",
    "\\400",
    "\\1",
    "\\",
    "１",
    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1",
    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11-",
    "{a0eebc999c0b4ef8bb6d6bb9bd380a11",
    "a0-eebc999c0b4ef8bb6d6bb9bd380a11",
    "+0eebc999c0b4ef8bb6d6bb9bd380a11",
]
DATETIME_INPUTS = [
    "2023-02-29",
    "2024-13-01",
    "2024-00-10",
    "2024-01-32",
    "0000-01-01",
    "2024-1-2",
    "2024/01/02",
    "2024-01-02 25:00",
    "2024-01-02 24:00:01",
    "2024-01-02 23:60",
    "2024-01-02 23:59:60",
    "2024-01-02 23:59:60.5",
    "2024-01-02 10:00:60.5",
    "2024-01-02 10:00:61",
    "2024-01-02 1:2:3.0000005",
    "2024-01-02 1:2:3.0000015",
    "2024-01-02 10:00+16",
    "2024-01-02 10:00+15:59:59",
    "2024-01-02 10:00-01:60",
    "2024-01-02 +08",
    "2024-01-02 10:00 utc",
    "2024-01-02 z",
    "0001-01-01 00:00:00+08 BC",
    "0001-01-01 BC +08",
    "0001-02-29 BC",
    "4714-11-24 BC",
    "4714-11-23 BC",
    "294276-12-31 23:59:59",
    "294277-01-01",
    "5874897-12-31",
    "5874898-01-01",
    " 2024-01-02  10:00 ",
    "20240102T10:00:00",
    "2024-01-02t10:00z",
    "Infinity",
    "+infinity",
    "tuesday",
    "",
]


@pytest.mark.parametrize(
    "template",
    [
        "{} = {}",
        "{} < {}",
        "{} + {}",
        "{} - {}",
        "{} * {}",
        "{} / {}",
        "{} % {}",
        "{} || {}",
        "{} LIKE {}",
        "nullif({}, {})",
        "coalesce({}, {})",
        "greatest({}, {})",
        "CASE WHEN true THEN {} ELSE {} END",
        "{0} IN ({1}, {1})",
        "{} IN ({})",
        "{} = ANY (ARRAY[{}])",
        "ARRAY[{}, {}]",
        "{0} BETWEEN {1} AND {1}",
        "{} IS DISTINCT FROM {}",
        "CASE {} WHEN {} THEN 1 END",
        "round({}, {})",
        "substring({}, {})",
        "repeat({}, {})",
    ],
)
def test_binary_type_resolution(comparison, template):
    for left, right in itertools.product([*OPERANDS, "'1'", "NULL"], repeat=2):
        comparison.compare_statement("SELECT " + template.format(left, right), may_be_unsupported=True)
    for operand, text in OPERANDS.items():
        if operand.endswith("interval") and template in ("{} * {}", "{} / {}"):
            continue  # The parameter is numeric instead of double precision; see test_intervals.py.
        for operands in (operand, "$1"), ("$1", operand):
            comparison.compare_statement(
                "SELECT " + template.format(*operands), [text], may_be_unsupported=True
            )
    comparison.compare_statement("SELECT " + template.format("$1", "$2"), ["1", "1"], may_be_unsupported=True)
    comparison.assert_no_difference(10)


def test_unary_type_resolution(comparison):
    functions = [
        "count",
        "sum",
        "avg",
        "min",
        "max",
        "abs",
        "round",
        "floor",
        "length",
        "octet_length",
        "lower",
    ]
    templates = ["- {}", "+ {}", "NOT {}", "{} IS NULL", "{} IS TRUE", "{}", "1 WHERE {}", "1 LIMIT {}"]
    for template in templates + [name + "({})" for name in functions]:
        for operand in [*OPERANDS, "'1'", "NULL"]:
            comparison.compare_protocols("SELECT " + template.format(operand), may_be_unsupported=True)
        comparison.compare_statement("SELECT " + template.format("$1"), ["1"], may_be_unsupported=True)
    comparison.assert_no_difference(200)


def test_casts_and_assignments(comparison):
    comparison.run_setup(f"CREATE TABLE sample ({', '.join(f'{name}_value {name}' for name in TYPES)})")
    for operand, type_name in itertools.product(OPERANDS, TYPES):
        comparison.compare_statement(f"SELECT {operand}::{type_name}")
        comparison.compare_statement(f"INSERT INTO sample ({type_name}_value) VALUES ({operand}) RETURNING *")
    comparison.assert_no_difference(100)


def test_text_input(comparison):
    for type_name in TYPES:
        for text in VALUES[type_name] + (
            [] if type_name in (*DATETIME_TYPES, "interval") else MALFORMED_INPUTS
        ):
            comparison.compare_statement(f"SELECT $1::{type_name}", [text])
    comparison.assert_no_difference(100)


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_datetime_input(comparison, time_zone):
    comparison.run_setup(f"SET TIME ZONE '{time_zone}'")
    for text, type_name in itertools.product(DATETIME_INPUTS, ["date", "timestamp", "timestamptz"]):
        comparison.compare_statement(
            f"SELECT {type_name} {quote_literal(text)}", may_be_unsupported=text == "+infinity"
        )
    comparison.assert_no_difference(40)


def test_binary_input(comparison):
    for type_name in TYPES:
        inputs = [
            b"",
            b"\x01",
            b"\xff\xfe",
            b"\x7f\xff\xff\xfe",
            b"\x80" + bytes(7),
            b"\x7f" * 8,
            b"a" * 16,
            b"a\0",
        ]
        if type_name == "numeric":
            inputs = [
                struct.pack(f">hhHh{len(groups)}h", len(groups), weight, sign, scale, *groups)
                for groups in ([], [0], [1, 2345], [0, 0, 9999], [10000])
                for weight in (-3, 0, 2)
                for sign in (0, 0x4000, 1)
                for scale in (0, 2, 13)
            ] + [b"", b"\0\1" + bytes(6), bytes(9)]
        for data in inputs + [
            comparison.compare_statement(f"SELECT $1::{type_name}", [text]).rows[0][0]
            for text in VALUES[type_name]
        ]:
            comparison.compare_statement(f"SELECT $1::{type_name}, $1::{type_name}::text", [data])
    comparison.assert_no_difference(200)

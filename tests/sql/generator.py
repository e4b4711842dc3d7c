"""Seeded generation of values and expressions of the supported SQL subset."""

import random
from typing import Iterable, Mapping

TIME_ZONES = [
    "UTC",
    "Asia/Shanghai",
    "America/New_York",
    "Australia/Lord_Howe",
    "Asia/Kathmandu",
    "-3.5",
    "GMT-08:00",
]

# Valid input of each type, with its boundaries.
VALUES = {
    "boolean": ["t", "f", "yes", " OFF "],
    "smallint": ["0", "1", "-1", "2", "7", "-13", "181", "32767", "-32768"],
    "integer": ["0", "1", "-1", "3", "-100", "46341", "32768", "2147483647", "-2147483648"],
    "bigint": [
        "0",
        "1",
        "-1",
        "5",
        "2147483648",
        "3037000500",
        "9223372036854775807",
        "-9223372036854775808",
    ],
    "numeric": [
        "0",
        "0.00",
        "1",
        "-1",
        "0.5",
        "-0.5",
        "1.5",
        "2.5",
        "0.005",
        "-0.005",
        "2.675",
        "9999.995",
        "10000",
        "0.0001",
        "1e3",
        "1.20e-5",
        "32767.5",
        "9223372036854775807.5",
        "9" * 38,
        "-0." + "0" * 36 + "1",
    ],
    "text": [
        "",
        " ",
        "a",
        "a ",
        "A",
        "ab",
        "abc  ",
        "b%",
        "a_c",
        "it's",
        "中文",
        "支付 结算",
        "é",
        "😀",
        'q"x,y',
        "a\\b\t\r\n",
    ],
    "bytea": ["", "\\x00", "\\x0000", "\\x0001", "\\xFF", "\\xff 00", "abc", "\\001\\\\"],
    "uuid": [
        "00000000-0000-0000-0000-000000000000",
        "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
        "{A0EEBC999C0B4EF8BB6D6BB9BD380A12}",
        "ffff-ffff-ffff-ffff-ffff-ffff-ffff-ffff",
    ],
    "date": [
        "2000-01-01",
        "1999-12-31",
        "2024-02-29",
        "2024-03-10",
        "2024-11-03",
        "0001-01-01",
        "0044-03-15 BC",
        "9999-12-31",
        "20240131",
        "infinity",
        "-infinity",
        "epoch",
    ],
    "timestamp": [
        "2000-01-01",
        "1999-12-31 23:59:59.5",
        "2024-03-10 02:30:00",
        "2024-11-03 01:30:00",
        "2024-02-29T12:34:56.789",
        "1900-01-01 00:00:00.000001",
        "2024-12-31 24:00:00",
        "2100-07-01 12:00",
        "0044-03-15 12:00:00 BC",
        "infinity",
    ],
    "timestamptz": [
        "2000-01-01 00:00:00Z",
        "2024-03-10 02:30:00",
        "2024-11-03 01:30:00",
        "2024-11-03 05:30:00.123456+00",
        "1988-06-01 08:00:00+08",
        "2024-01-31 23:59:59.9999995-03:30",
        "2024-07-01 12:00 Europe/Berlin",
        "-infinity",
        "1850-01-01 00:00:00+0545",
    ],
    "interval": [
        "0",
        "1 day",
        "24 hours",
        "1 mon",
        "30 days",
        "-1 year 2 mons -3 days 04:05:06.789",
        "1.5 weeks ago",
        "P1Y2M3DT4H5M6.5S",
        "-00:00:00.000001",
        "90 minutes",
        "238 days",
        "1-6",
    ],
}
VALUES["varchar"] = VALUES["bpchar"] = VALUES["text"]
TYPES = list(VALUES)

NUMBER_TYPES = ["smallint", "integer", "bigint", "numeric"]
STRING_TYPES = ["text", "varchar", "bpchar"]
DATETIME_TYPES = ["date", "timestamp", "timestamptz"]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]
TIME_UNITS = (
    "microseconds milliseconds second minute hour day week month quarter year decade century millennium"
).split()

MODIFIED_TYPES = {
    "numeric": ["numeric(12,2)", "numeric(38,10)", "numeric(5)", "numeric(4,4)"],
    "varchar": ["varchar(3)", "varchar(20)"],
    "bpchar": ["char", "char(4)", "char(20)"],
    "timestamp": ["timestamp(0)"],
    "timestamptz": ["timestamptz(3)"],
    "interval": ["interval(2)", "interval day to minute"],
}


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def format_array(elements: Iterable[str | None]) -> str:
    escaped = [text and text.replace("\\", "\\\\").replace('"', '\\"') for text in elements]
    return "{" + ",".join("NULL" if text is None else f'"{text}"' for text in escaped) + "}"


def get_category(type_name: str) -> list[str]:
    return next(
        (types for types in (NUMBER_TYPES, STRING_TYPES, DATETIME_TYPES) if type_name in types), [type_name]
    )


class Generator:
    """`columns` maps the names of the visible columns to their types."""

    def __init__(self, seed: int, columns: Mapping[str, str] | None = None) -> None:
        self.random = random.Random(seed)
        self.columns = dict(columns or {})

    def make_input(self, type_name: str) -> str:
        if self.random.random() < 0.5:
            if type_name == "numeric":
                digit_count = self.random.choice([2, 4, 5, 9, 20])
                unscaled = self.random.randint(-(10**digit_count), 10**digit_count)
                return f"{unscaled}e-{self.random.randint(0, 8)}"
            if type_name in NUMBER_TYPES:
                return str(self.random.randint(-20, 20))
        return self.random.choice(VALUES[type_name])

    def make_literal(self, type_name: str) -> str:
        return f"{quote_literal(self.make_input(type_name))}::{type_name}"

    def make_array_literal(self, type_name: str) -> str:
        elements = [*(self.make_input(type_name) for _ in range(5)), None]
        return quote_literal(format_array(self.random.sample(elements, self.random.randrange(5))))

    def make_declared_type(self, type_name: str) -> str:
        return self.random.choice([type_name, *MODIFIED_TYPES.get(type_name, [])])

    def make_expression(self, type_name: str, depth: int) -> str:
        """The result has a type of the category of `type_name`. Its evaluation may fail."""
        if depth == 0 or self.random.random() < 0.1:
            names = [name for name, column_type in self.columns.items() if column_type == type_name]
            if names and self.random.random() < 0.8:
                return self.random.choice(names)
            if type_name in NUMBER_TYPES and self.random.random() < 0.5:
                return f"({self.make_input(type_name)})"
            return self.make_literal(type_name)
        template = self.random.choice(self.get_templates(type_name))
        # {a}, {b} and {c} are operands of one category, and {x}, {y} and {z} of another.
        other_category = get_category(self.random.choice(TYPES))
        operand_types = {name: self.random.choice(get_category(type_name)) for name in "abc"}
        operand_types |= {name: self.random.choice(other_category) for name in "xyz"}
        operand_types |= {"boolean": "boolean", "text": self.random.choice(STRING_TYPES), "date": "date"}
        operand_types |= {"interval": "interval", "time": self.random.choice(DATETIME_TYPES)}
        operands = {
            name: self.make_expression(operand_type, depth - 1)
            for name, operand_type in operand_types.items()
            if f"{{{name}}}" in template
        }
        return (
            "("
            + template.format(
                **operands,
                type=self.make_declared_type(type_name),
                unit=self.random.choice(TIME_UNITS),
                small=self.random.randint(-3, 6),
                comparison=self.random.choice(COMPARISONS),
            )
            + ")"
        )

    @staticmethod
    def get_templates(type_name: str) -> list[str]:
        templates = [
            "CASE WHEN {boolean} THEN {a} ELSE {b} END",
            "CASE {x} WHEN {y} THEN {a} END",
            "coalesce({a}, NULL, {b})",
            "nullif({a}, {b})",
            "greatest({a}, {b}, {c})",
            "least({a}, {b})",
            "CAST({a} AS {type})",
            "{a}::{type}",
        ]
        if type_name in NUMBER_TYPES:
            templates += 2 * ["{a} + {b}", "{a} - {b}", "{a} * {b}", "{a} / {b}", "{a} % {b}"] + [
                "- {a}",
                "abs({a})",
                "round({a}, {small})",
                "trunc({a}, {small})",
                "round({a}::numeric)",
                "floor({a}::numeric)",
                "ceil({a}::numeric)",
                "length({text})",
                "octet_length({text})",
                "{date}::date - '2000-01-01'",
            ]
        elif type_name in STRING_TYPES:
            templates += [
                "{a} || {b}",
                "{a} || {x}",
                "{x}::text",
                "ARRAY[{x}, {y}]::text",
                "upper({a})",
                "lower({a})",
                "repeat({a}, {small})",
                "substr({a}, {small})",
                "substring({a} FROM {small} FOR 2)",
            ]
        elif type_name in DATETIME_TYPES:
            templates += ["{a}::date + {small}", "{a}::date - {small}", "{a}::text::{type}"]
            templates += 2 * ["{a} + {interval}", "{a} - {interval}", "date_trunc('{unit}', {a})"]
        elif type_name == "interval":
            templates += ["{a} + {b}", "{a} - {b}", "- {a}", "{a} * {small}.37", "{a} / {small}"]
            templates += ["{time} - timestamp '2024-03-09'", "date_trunc('{unit}', {a})", "{a}::text::{type}"]
        elif type_name == "boolean":
            templates += 4 * ["{x} {comparison} {y}"] + [
                "{a} AND {b}",
                "{a} OR {b}",
                "NOT {a}",
                "{x} IS NULL",
                "{x} IS NOT NULL",
                "{a} IS NOT TRUE",
                "{a} IS UNKNOWN",
                "{x} IS DISTINCT FROM {y}",
                "{x} IN ({y}, {z})",
                "{x} NOT IN ({y}, NULL)",
                "{x} {comparison} ANY (ARRAY[{y}, {z}])",
                "{x} {comparison} ALL (ARRAY[{y}, NULL])",
                "{x} BETWEEN {y} AND {z}",
                "{x} NOT BETWEEN {y} AND {z}",
                "{text} LIKE 'a%'",
                "{text} NOT ILIKE '%_B%'",
            ]
        return templates

    def make_predicate(self, depth: int) -> str:
        """A condition on the columns that cannot fail, so that the order of evaluation does not matter."""
        if depth > 0:
            operator = self.random.choice(["AND", "AND", "AND", "OR", "AND NOT"])
            left = self.make_predicate(depth - 1)
            return f"({left} {operator} {self.make_predicate(self.random.randrange(depth))})"
        names = list(self.columns)
        name = self.random.choice(names[:2] * 3 + names)
        type_name = self.columns[name]
        operand_types = [type_name] * 3 + get_category(type_name)
        first, second, third = (self.make_literal(self.random.choice(operand_types)) for _ in range(3))
        comparison = self.random.choice(COMPARISONS)
        return self.random.choice(
            [
                f"{name} = {first}",
                f"{name} {comparison} {first}",
                f"{first} {comparison} {name}",
                f"{name} {comparison} {quote_literal(self.make_input(type_name))}",
                f"{name} IN ({first}, {second}, NULL, {third})",
                f"{name} BETWEEN {first} AND {second}",
                f"{name} = ANY (ARRAY[{first}, {second}, NULL])",
                f"{name} = ANY ({self.make_array_literal(type_name)})",
                f"{name} <> ALL ({self.make_array_literal(type_name)})",
                f"{name} IS NOT NULL",
            ]
        )

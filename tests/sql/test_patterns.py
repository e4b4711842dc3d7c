"""Regular expressions and SIMILAR TO against PostgreSQL."""

import random
import re

LISTED_CASES = [
    ("银行 ABC 123", r"[^\x4e00-\x9fa5]"),
    ("€ ac", r"\x20ac"),
    ("2026-ab-cd-ef", r"\d{4}-(.*?)-"),
    ("<a>x</a> <b>y</b>", r"<.*?>\s*"),
    ("REF: 123;", r"^(.*?): (\d+)"),
    ("BAN\u212a", "(?i)^[a-z]+$"),
    ("É", "(?i)é"),
    ("k=1\nj=2", "^k=([^;]*)$"),
    ("\v", r"\S"),
    ("abcd", "(a|ab)(c|bcd)?(d*)"),
    ("b", "((){1,1}?)?"),
    ("aéa", r"\Y"),
    ("1" * 20000 + "x", r"(\d)*(.*?)(x?)$"),
]
CHARACTERS = "aaaabbbAB1 -_\né行"
OPERANDS = [*"aaabbA1-é..", "[ab]", "[^a]", "[^b1]", "[A-a]", r"[\W1]", r"\d", r"\w", r"\S", r"\D", r"\x884c"]
CONSTRAINTS = ["^", "$", r"\y", r"\Y", r"\A", r"\Z"]
QUANTIFIERS = ["*", "+", "?", "{2}", "{0}", "{1,1}", "{0,2}", "{1,3}", "{2,}"]
TOKENS = [*"ab-]^[[]](){},1*+?|.%_$\\#é", *r"""[:alpha:] [:upper:] [:x \d \] \u0061 #" 2}""".split()]
# Includes every generated pattern with a form that only RedoGuard accepts.
EXTENDED_SYNTAX = re.compile(
    r"\[.*(\\d|:\]|-.+)-|\{\d+(,\d*)?(?![\d,]*\})|\{\d+,\d*,|[$^][*+?{]|\{[\d,]*\d{3}"
)
QUERIES = [
    "SELECT regexp_match($1::text, $2::text, $3::text)",
    r"SELECT regexp_replace($1::text, $2::text, '<\&|\1>', $3::text || 'g')",
    "SELECT regexp_split_to_array($1::text, $2::text, $3), regexp_like($1, $2, $3), regexp_count($1, $2)",
]


def generate_text(generator):
    return "".join(generator.choices(CHARACTERS[: generator.choice([7, 99])], k=generator.randrange(9)))


def generate_atom(generator, depth):
    if generator.random() < 0.06:
        return generator.choice(CONSTRAINTS)
    if depth > 0 and generator.random() < 0.5:
        operand = generator.choice(["(", "(", "(?:"]) + generate_pattern(generator, depth - 1) + ")"
    else:
        operand = generator.choice(OPERANDS)
    if generator.random() < 0.4:
        return operand
    return operand + generator.choice(QUANTIFIERS) + generator.choice(["", "", "?"])


def generate_pattern(generator, depth):
    return "|".join(
        "".join(generate_atom(generator, depth) for _ in range(generator.choice([0, 1, 1, 2, 2, 3, 3])))
        for _ in range(generator.choice([1, 1, 1, 2]))
    )


def test_listed_patterns(comparison):
    for text, pattern in LISTED_CASES:
        for flags in ("", "n"):
            for query in QUERIES:
                comparison.compare_statement(query, [text, pattern, flags])
    for query in [
        "SELECT 'INV_42' SIMILAR TO '[[:alnum:]_]+', '5*' SIMILAR TO '[[:alnum:]%]+', '_' SIMILAR TO '[^]_]'",
        """SELECT substring('abcbc' SIMILAR '%#"b_#"%' ESCAPE '#'), substring('abcdef' FROM '2' FOR '3')""",
        "SELECT substring('abcdef' FROM 2 FOR 3), substring('abcdef', '2', 3)",
    ]:
        comparison.compare_protocols(query)
    comparison.assert_no_difference(len(LISTED_CASES) * 6)


def test_forms_that_an_earlier_release_accepted_keep_their_meaning(shared_cluster):
    with shared_cluster.connect("a.1") as connection:
        for pattern, expected in [
            (r"[\w-.]+", "a-b.c"),
            ("[a-a-b]+", "a-b"),
            ("[a-z]{1,320}", "a"),
            ("@{1", "@{1"),
            ("^*c", "c"),
            (r"\x{62}", "b"),
            ("[[:^alpha:]]+$", "@{1"),
        ]:
            row = connection.execute("SELECT substring('a-b.c@{1' FROM %s::text)", [pattern]).fetchone()
            assert row == (expected,), pattern


def test_generated_patterns(comparison, seed):
    generator = random.Random(seed)
    for _ in range(300):
        pattern, flags = generate_pattern(generator, 2), generator.choice(["", "", "i", "n"])
        for query in QUERIES:
            comparison.compare_statement(query, [generate_text(generator), pattern, flags])
    comparison.assert_no_difference(850)


def test_generated_syntax(comparison, seed):
    generator = random.Random(seed)
    for _ in range(300):
        pattern = "".join(generator.choices(TOKENS, k=generator.randrange(1, 7)))
        if EXTENDED_SYNTAX.search(pattern):
            continue
        text = "".join(generator.choices("ab-]^[{1A%_\\é", k=generator.randrange(1, 5)))
        for query in [
            "SELECT regexp_replace($1::text, $2::text, '<\\&>', 'gi')",
            "SELECT similar_to_escape($2::text), $1::text SIMILAR TO $2",
            "SELECT similar_to_escape($2::text, '#'), substring($1::text SIMILAR $2 ESCAPE '#')",
        ]:
            comparison.compare_statement(query, [text, pattern], may_be_unsupported=True)
    comparison.assert_no_difference(200)

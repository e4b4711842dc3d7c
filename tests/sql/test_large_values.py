"""Values around every size at which their storage changes, compared with PostgreSQL."""

import random

import pytest

# Outside the row; compressed; a row outside its leaf; more than one chunk; indirect chunk references.
THRESHOLDS = (256, 512, 1024, 8144, 3 * 8144)
SIZES = [threshold + offset for threshold in THRESHOLDS for offset in (-1, 0, 1)]
# Compressible below 256 bytes; compressible; with fewer characters than bytes.
ALPHABETS = ("a", "abcdefghijklmnopqrstuvwxyz ,\"", "aé付😀")
SELECT_ALL = "SELECT * FROM sample ORDER BY id"


def generate_texts():
    generator = random.Random(1)
    for alphabet in ALPHABETS:
        for size in SIZES:
            encoded_text = "".join(generator.choices(alphabet, k=size)).encode()[:size]
            text = encoded_text.decode(errors="ignore")
            yield text + "z" * (size - len(text.encode()))


def load_rows(comparison, method, rows):
    if method == "copy":
        data = "".join("\t".join(row).replace("\\", "\\\\") + "\n" for row in rows)
        comparison.compare_statement("COPY sample FROM STDIN", copy_data=data.encode())
    elif method == "parameters":
        numbers = range(1, 5 * len(rows), 5)
        values = ", ".join(f"({', '.join(f'${number + index}' for index in range(5))})" for number in numbers)
        comparison.compare_statement(f"INSERT INTO sample VALUES {values}", [v for row in rows for v in row])
    else:
        values = ", ".join("('" + "', '".join(row) + "')" for row in rows)
        insert = f"INSERT INTO sample VALUES {values}"
        statements = {
            "literals": [insert],
            "interactive": ["BEGIN", insert, SELECT_ALL, "COMMIT"],
            "after_schema_change": [f"TRUNCATE sample; {insert}"],
        }
        comparison.run_setup(*statements[method])


@pytest.mark.parametrize("method", ["literals", "parameters", "copy", "interactive", "after_schema_change"])
def test_values_survive_every_kind_of_write(comparison, method):
    comparison.run_setup(
        "CREATE TABLE sample (id int PRIMARY KEY, state int, body text NOT NULL CHECK (body <> ''),"
        " note varchar(30000), data bytea)"
    )
    generator = random.Random(2)
    rows = [
        (str(index), "0", text, text[::-1], "\\x" + generator.randbytes(len(text.encode())).hex())
        for index, text in enumerate(generate_texts())
    ]
    load_rows(comparison, method, rows)
    text = rows[-1][2]
    comparison.run_setup(
        SELECT_ALL,
        "UPDATE sample SET state = state + 1 RETURNING id, length(body), octet_length(note), length(data)",
        "UPDATE sample SET body = note, note = body WHERE id % 2 = 0 RETURNING *",
        "UPDATE sample SET note = body, state = NULL WHERE id % 3 = 0",
        "UPDATE sample SET body = body || '!', id = id + 100 WHERE id % 5 = 0",
        f"UPDATE sample SET note = '{text}' WHERE id % 7 = 0 AND body <> '{text}' RETURNING note",
        f"INSERT INTO sample VALUES (1, 5, '{text}'), (500, 5, '{text}')"
        " ON CONFLICT (id) DO UPDATE SET note = excluded.body RETURNING *",
        "DELETE FROM sample WHERE id % 11 = 0 RETURNING *",
        "SELECT id FROM sample WHERE body = note OR note LIKE '%付_z'",
        "SELECT note, count(*), max(body) FROM sample GROUP BY note",
        "COPY sample TO STDOUT",
        "COPY sample TO STDOUT (FORMAT csv)",
    )
    for query in (SELECT_ALL, "SELECT * FROM sample ORDER BY state, -id LIMIT 20 OFFSET 3"):
        comparison.compare_protocols(query, is_ordered=True)
    comparison.assert_no_difference(19)


@pytest.mark.parametrize("length", [255, 256, 512, 9000])
def test_length_limits_and_padding(comparison, length):
    comparison.run_setup(
        f"CREATE TABLE sample (id int, limited varchar({length}), padded char({length}), body text)"
    )
    generator = random.Random(length)
    for alphabet in ALPHABETS:
        for size, suffix in ((length - 1, ""), (length, ""), (length, "  "), (length + 1, ""), (1, "")):
            row_id = str(generator.getrandbits(30))
            parameters = [row_id, "".join(generator.choices(alphabet, k=size)) + suffix]
            comparison.compare_statement("INSERT INTO sample (id, body) VALUES ($1, $2)", parameters)
            for column in ("limited", "padded"):
                comparison.compare_statement(f"UPDATE sample SET {column} = $2 WHERE id = $1", parameters)
            comparison.compare_statement(
                "UPDATE sample SET limited = body WHERE id = $1 RETURNING *", parameters[:1]
            )
    comparison.run_setup(
        "ALTER TABLE sample ADD PRIMARY KEY (id)",
        "SELECT *, length(padded), octet_length(padded), padded = limited FROM sample ORDER BY -id",
        "UPDATE sample SET body = padded, padded = limited",
        SELECT_ALL,
    )
    comparison.assert_no_difference(50)


def test_many_columns_below_the_threshold_and_a_long_key(comparison):
    names = [f"column{index}" for index in range(80)]
    columns = ", ".join(f"{name} text" for name in names)
    comparison.run_setup(f"CREATE TABLE sample (id bpchar PRIMARY KEY, state int, {columns})")
    for size in (10, 255, 256):
        values = ", ".join(f"'{name.ljust(size, 'x')}'" for name in names)
        comparison.run_setup(f"INSERT INTO sample VALUES (repeat('k', {size}), 0, {values})")
    comparison.run_setup(
        "UPDATE sample SET state = 1",
        "UPDATE sample SET column3 = column70 || 'y', column9 = NULL",
        SELECT_ALL,
    )
    comparison.assert_no_difference(8)

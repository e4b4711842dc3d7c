"""A partial index serves a statement with its condition, whether that has literals or parameters."""

import pytest

CONDITIONS = [
    ("status = 'new'", "status = {}", ["new"], ["done"]),
    ("state = 'new'", "state = {}", ["new"], ["done"]),
    ("attempts < 1", "attempts < {}", [1], [2]),
    ("status IN ('new', 'held')", "status = {}", ["new"], ["done"]),
    ("status IN ('new', 'held')", "status IN ({}, {})", ["new", "held"], ["new", "done"]),
    ("status = 'new' AND attempts = 0", "attempts = {} AND status = {}", [0, "new"], [1, "done"]),
]
STATEMENTS = [
    "SELECT id FROM sample WHERE {} ORDER BY priority LIMIT 2",
    "SELECT min(priority) FROM sample WHERE {}",
    "SELECT id FROM sample WHERE {} AND priority > -35 ORDER BY id",
    "SELECT id FROM sample WHERE {} ORDER BY priority DESC, id LIMIT 2 FOR UPDATE SKIP LOCKED",
    "UPDATE sample SET priority = priority - 1 WHERE {} RETURNING id, priority",
]


@pytest.mark.parametrize("condition, template, matching_values, other_values", CONDITIONS)
def test_partial_index(comparison, condition, template, matching_values, other_values):
    comparison.run_setup(
        "DROP TYPE IF EXISTS job_state",
        "CREATE TYPE job_state AS ENUM ('new', 'done')",
        "CREATE TABLE sample (id int PRIMARY KEY, priority int, status text, state job_state, attempts int)",
        "INSERT INTO sample SELECT id, -id * 5, status, status::job_state, (status = 'done')::int FROM "
        "(SELECT id, CASE id % 5 WHEN 0 THEN 'new' ELSE 'done' END status FROM generate_series(1, 20) id) s",
        f"CREATE INDEX open_jobs ON sample (priority) WHERE {condition}",
    )
    with_parameters = template.format("$1", "$2")
    for values in (matching_values, other_values, [None] * len(other_values)):
        parameters = [None if value is None else str(value) for value in values]
        with_literals = template.format(*["NULL" if value is None else repr(value) for value in values])
        for statement in STATEMENTS:
            options = {"is_ordered": " ORDER BY " in statement}
            comparison.compare_protocols(statement.format(with_literals), **options)
            if not condition.startswith("state "):  # The parameter of an enum is described as unknown.
                comparison.compare_statement(statement.format(with_parameters), parameters, **options)
            if values is not matching_values:
                continue
            for text, arguments in ((with_literals, []), (with_parameters, parameters)):
                result = comparison.connections[0].exec_params(
                    f"EXPLAIN {statement.format(text)}".encode(), [value.encode() for value in arguments]
                )
                plan = b"\n".join(result.get_value(row, 0) for row in range(result.ntuples))
                assert b"using open_jobs" in plan, (statement, text, plan)
    comparison.run_setup("DROP TABLE sample", "DROP TYPE job_state")
    comparison.assert_no_difference(minimum_success_count=6 * len(STATEMENTS))

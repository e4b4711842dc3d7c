# DISTINCT ON (1) returned one row

| | |
|---|---|
| Found by | The clients tester, a model; the other cases by reading |
| Symptom | In a simple query, `SELECT DISTINCT ON (1) relname FROM pg_class` returned 1 row. `ORDER BY (SELECT ... WHERE ...), 1` ignored the position, and `GROUP BY a + 1` after an inner `WHERE` got 42803. Ambiguous names, constants, aggregates in `GROUP BY` and sort keys outside `DISTINCT` or `GROUP BY` gave rows instead of an error. `string_agg(DISTINCT ...)` ignored its separator when it removed duplicates |
| Cause | `parameterize_literals` turned positions into parameters: it did not know `DISTINCT ON`, and an inner `WHERE` enabled it for the outer clause. The planner lacked the checks |
| Fix | With such clauses, only the outermost `WHERE`, `LIMIT` and `OFFSET` are parameterized. The planner has the checks, except for sort keys with aggregates, subqueries or catalog functions, whose repetitions it cannot recognize |
| Test | `test_positions_and_aliases_refer_to_the_select_list` |
| Cost | Such catalog queries share a plan less often |

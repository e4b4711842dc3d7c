# Invalid sort keys with aggregates were accepted

| | |
|---|---|
| Found by | The model that fixed [key positions](catalog-key-positions.md) |
| Symptom | `SELECT DISTINCT relkind FROM pg_class GROUP BY relkind ORDER BY count(*)` returned rows instead of 42P10. So did ungrouped columns in sort keys, windows and `unnest`. `GROUP BY indkey[0]` got a false 42803 |
| Cause | Each occurrence of an aggregate or subscript had its own register or operation. The checks could not recognize a repetition, and skipped such keys |
| Fix | Repetitions share a register or operation, and every key is checked. If a check fails and a key contains a subquery, the error is 0A000 |
| Test | `test_positions_and_aliases_refer_to_the_select_list`, `test_rare_catalog_query_matches_postgresql` |
| Failed attempt | The first version rejected valid sort keys after `GROUP BY attrelid, attnum`, because it knew only `oid` as a primary key, and overlooked subqueries inside aggregates. The query tester, a model, found both |
| Cost | `SELECT DISTINCT (subquery) ... ORDER BY (the same subquery)` worked and now gets 0A000; a position or alias works |

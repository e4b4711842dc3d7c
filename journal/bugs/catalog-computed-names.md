# A literal beside a computed name was not truncated

| | |
|---|---|
| Found by | The model that fixed [`name` and `"char"`](catalog-name-and-char.md) |
| Symptom | `CASE relkind WHEN 'row'`, `coalesce(attname, attname) = '...'` and `'...' IN (SELECT attname)` missed a match that PostgreSQL finds. `UNION`, `greatest` and `IN` did not truncate text beside a `name` |
| Cause | The planner guessed the other operand's type from the parse tree, which works only for a column or a cast |
| Fix | `Binder` passes the bound operands of each comparison and list to `adapt_operand` and `adapt_elements`, which the catalog's planner overrides. `current_user` and the like have the type `name` there. Mixing `"char"` with another type in a list, or `regproc` with a number, gets 0A000 |
| Test | `test_overlong_operands_are_truncated_in_every_construct` |
| Cost | Two empty virtual calls per operator when a statement on a table is planned |

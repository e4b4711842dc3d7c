# SQL: the order of triggers, equal keys, prefixed literals and `lastval`

Found by the testers of functions, queries and access, all models, and by `test_schema_dependents.py`. The tests compare with PostgreSQL, and are in `tests/sql/scripts` unless a row says otherwise.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An `AFTER` trigger saw the cascaded deletes of later rows | All events of foreign keys ran before the first trigger | Each queued call records how many events precede it, and both queues run in that order. A name that sorts before `RI_ConstraintTrigger_` precedes the events of its own row | `trigger_order.sql` |
| A foreign key survived the `CASCADE` of its unique key beside an equal one | Only the columns were compared | It depends on the oldest key of its columns, which needs no stored field. The age of a primary key is unknown, so that one case gets 0A000 | `referenced_keys.sql` |
| 2BP01 if only one of two drops had `CASCADE` | One flag for the whole statement | The change lists the names that it has dropped without `CASCADE` | `referenced_keys.sql` |
| `E'...'` and `U&'...'` in a view or a parameter's default followed the reader's zone | `NameReplacer` replaced only the prefix, and the syntax error read as "not a timestamp" | It replaces all tokens of the literal. Existing views keep their text | `zone_literals.sql` |
| 42P10 for a partial index with a `timestamptz` literal | A plan serves all zones, so it could not compare the literal | Each execution compares it first | `zone_literals.sql` |
| Wrong NULLs for one expression under two aliases in `ROLLUP` | Equal grouping keys were merged | Each target is its own key | `equal_targets.sql` |
| A volatile call that is also the sort key ran twice | PostgreSQL reads the key's value after the sort | So does the planner | `equal_targets.sql` |
| A failed conversion in `INTO a, b` left `a` unassigned | The query converted the whole row | Inside a block with a handler, the targets before the failure are assigned | `exception_blocks.sql` |
| An orphan from a `COPY` into its own table failed only at `COMMIT` | The snapshot ran the `COPY` in batches, so the check was deferred | Such a `COPY` is one batch, as on the writer | `test_copy_checks_a_key_to_its_own_table_at_its_end` |
| `lastval()` needed no privilege | A plan does not know its sequence | The call looks the sequence up, also in a default | `sequence_effects.sql` |
| "Does not exist" for a row type or `pg_monitor` | | 0A000 | `user_types.sql`, `acting_roles.sql` |

**Cost.** A statement with `lastval()` reads the catalog, so it is no longer precomputed. After a precomputed insert in the same round trip it first runs on a snapshot; `currval` does not. None of this was timed.

## What the generators had shown

| Generator and seeds | Cause |
|---|---|
| Dependents 1048, 1052, 1110 | The two bugs of keys above |
| Dependents 1002, 1024, 1081 | One statement drops a key and then its foreign key. PostgreSQL insists on the other order, and the result is valid. The test already allowed that for a dropped column, and now does for the constraint |
| PL/pgSQL 70027, 81012, 81081 | After `rr := ra` has changed the type of a `record`, PostgreSQL's cached plan fails with 42804, and a handler rolls the block back. RedoGuard plans again. With the handler printing `SQLERRM`, PostgreSQL names that cause |
| PL/pgSQL 5021, 80012, 81087 | An `INSERT ... SELECT` or a `PERFORM` without `ORDER BY` depends on the order of its rows. With `ORDER BY`, both servers agree |
| Triggers 90073 | A `MERGE` queues a statement-level `UPDATE OF v` trigger, and a `SET NULL` action then updates another column of that table. RedoGuard fires it and PostgreSQL does not, probably because the action cancels the queued call. Not changed |
| PL/pgSQL 70007 | Did not differ when it ran again |

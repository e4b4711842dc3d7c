# `setval`, domains, cursors, `"$user"` and a view's dump differed from PostgreSQL

**Found by** testers of earlier fixes, all models. The tests compare with PostgreSQL, and are in `tests/sql/scripts` unless they are named.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A statement that failed after `setval` lost it | The calls were applied at the end of the statement | They are also applied before an error of the data is raised, so the [rollback](rolled-back-setval.md) knows them | `sequence_effects.sql` |
| So did the end of the connection | Only a rollback skipped the values | The closing connection submits the skip without waiting, unless the site's role or history has changed | `test_end_of_a_connection_keeps_its_setval` |
| `CREATE TABLE AS` lost the domain of a variable and of a function's table row | Both were known only to have some domain | The variable's check names it, and the binder reads the table. An array of a domain gets 0A000 | `domain_values.sql` |
| A cursor without a table got 54000 above 64 MiB | Only a plan with a table was suspended | So is a compound plan without a session function, also after a write | `cursors.sql` |
| `TRUNCATE` and `DROP TABLE` accepted the table of an open cursor | No check | The session runs them on its snapshot and compares the trees: 55006 | `cursors.sql` |
| `"$user"` missed a schema that the session had created | It was resolved at the login and at `SET ROLE` | Also at `CREATE SCHEMA` | `acting_roles.sql` |
| `pg_dump` failed for a view with `schema.table.column` and `table.column` | The subquery that hides added columns has one alias | References of both forms get it, by the scope of each | `test_view_with_two_spellings_of_a_table_is_dumped_after_an_added_column` |

## Still open

These were reconsidered from the code, without a new attempt.

| Bug | Obstacle |
|---|---|
| A rolled-back `setval` that moves back | Another instance may have used the values in between. The present behavior leaves only a gap |
| `clock_timestamp()` within one statement | A write runs on any instance, any number of times, and must give equal results. A counter instead of the clock could run ahead of it. Recorded readings would move each payment with two calls to a snapshot. Advancing only inside functions would make `CHECK (t <= clock_timestamp())` refuse the time of a trigger |
| A schema for `"$user"` that another session creates | A session that defers its statements reads no catalog, and a path for each role would end the sharing of plans |
| A `FOR` loop over `nextval` | It only leaves a gap, so 0A000 would break working functions. Fetching in batches needs a suspended query that does not see the writes of the body |

# Domains of rows, locks of triggers, and cursors differed from PostgreSQL

**Found by** testers of earlier fixes, all models. The scripts are in `tests/sql/scripts`, and compare with PostgreSQL.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A function that returns the row of a table returned values that the domains of its columns reject, and `CREATE TABLE AS` stored such a NULL | The catalog has only the base types of those results | The binder gives them the domains of the table. A value that already has its domain is not checked again, so `SELECT *` and `RETURNING *` keep their plans | `domain_values.sql` |
| A field of a `record` lost its domain: it accepted any value, passed NULL to a `NOT NULL` domain, and gave `CREATE TABLE AS` the base type | A field had only a name and a type | It points to the domain in the plan that has produced it. The domains of the parameters are part of the key of a routine's plan | `domain_values.sql` |
| A trigger that numbers rows by `UPDATE ... RETURNING INTO` took no lock inside a block, so concurrent blocks got 40001 | The trial run of a write without `RETURNING` listed only the rows of locking clauses | It also lists the rows that a routine updates or deletes with `RETURNING` | `test_returning_in_a_trigger_locks_its_rows` |
| `FOR UPDATE` in a trigger of a referential action locked only at `COMMIT` | A plan does not know the triggers that its actions reach | The session follows the foreign keys in its cache of tables, and runs the trial only if it finds a trigger. A locking read stops at the first request for a lock | `test_trigger_of_a_referential_action_locks_its_rows` |
| `TRUNCATE` and `DROP TABLE` accepted a partition under a cursor on its parent | Only the tables of the plan were compared | So are the partitions, if a scan has no condition on the partition key | `cursors.sql` |
| A cursor `WITH HOLD` showed `timestamptz` in the zone of its `DECLARE` | It keeps its rows as text | A fetch in another zone formats those values again | `cursors.sql` |
| A cursor that only computes times ignored a change of `TimeZone` | The check read only the types of results and tables | It reads those of all expressions: 0A000 | `cursors.sql` |
| A statement trigger `UPDATE OF` fired although a referential action had updated another column afterwards | An action replaced only the queued triggers that it fires itself | It replaces all of its table and event, like PostgreSQL | `trigger_order.sql` |
| `substring(s, E'2', '3')` in a definition of 0.7.0 returned NULL | Only plain literals were recognized as positions | Also escape strings, dollar quotes and parentheses | `test_functions_keep_their_meaning_or_fail` |
| So did `substring(s, '2', '3')` in the default of a parameter | Only the body got the meaning of 0.7.0 | Defaults get it too, also in the catalog, and count for the mark of a new function | `test_parameter_default_keeps_its_meaning` |

The planner could have followed the foreign keys itself. But every catalog row that it reads changes the `definition_stamp` of the plan, which an instance of 0.7.0 and a plan without a run would compute differently.

A tester also showed that a `jsonb` subscript in a view or function of 0.7.0 changes from `->` to PostgreSQL's meaning, where the manual promised `->` for all stored definitions.
The code stays, and the manual now says so. The new result is PostgreSQL's, and no index entry depends on the old one. Such a definition has no mark, so keeping `->` would also give the wrong result to those that 0.8.0 stores before the finalization.

**Cost.** No format or message changes. Inside a block, a write whose trigger uses `RETURNING` now waits for the locks of other transactions, and one that can cascade to a table with a trigger runs once more. Not timed.

## Regressions

A tester of these fixes, a model, found two.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside an open cursor, a plain `INSERT` whose trigger has `RETURNING` got 40001 | The new lock found a changed row, and the snapshot could not be replaced | On such a snapshot both new kinds of lock wait for the commit, as before | `test_trigger_with_returning_commits_beside_a_cursor` |
| `TRUNCATE` got 55006 for a partition that PostgreSQL excludes through a join, a `WITH` query or groups | Only the filter of the scan counted | Partitions count only for a plan with one scan and no other condition | `cursors.sql` |

## Still open

| Bug | Obstacle |
|---|---|
| A cursor `WITH HOLD` computes its rows at `DECLARE`, and PostgreSQL at each fetch and at the commit | It would have to stay suspended, and run inside `COMMIT`. Not attempted |
| A partition under a cursor with a condition on the partition key can be truncated. The cursor still returns the rows of its start | PostgreSQL refuses only the partitions that its planner has not excluded. Refusing all would reject valid statements |
| The mode of a replaced key and 20 labels at one position of an enum give errors that PostgreSQL does not | Neither gives a wrong result. See [the open refusals](open-refusals-of-valid-statements.md) |

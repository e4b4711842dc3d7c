# `"$user"`, cursors `WITH HOLD` and dumped checks gave wrong answers

**Found by** testers of earlier fixes, all models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A cursor `WITH HOLD` returned dates and texts of the zone of its `DECLARE` | It computes all rows at once. PostgreSQL does so at each fetch, and at the commit | A fetch gets 0A000 if the zone had changed by then, and the query converts a `timestamptz` or calls a stored function | `cursors.sql` |
| After that fix, `json_agg` and its relatives still returned the zone of the `DECLARE` | The planner looked only at the arguments of an aggregate | A JSON aggregate of a `timestamptz` counts as a conversion | `cursors.sql` |
| A restored check or generated column of a partitioned table of 0.7.0 got another meaning for a `jsonb` subscript | The catalog kept the subscript, so that partitions of both releases can be attached again | It does so only if such a table has an expression of the same name under the current rules | `test_dumped_definition_keeps_its_meaning`, `test_dumped_checks_can_be_attached_again` |

**Cost.** After a change of the zone, a cursor `WITH HOLD` gets 0A000 also for a stored function that uses no time.

## Failed attempt: always expanding `"$user"`

After another session or a function has created the schema of a role, that role's `INSERT` still writes to the table in `public`, because `"$user"` is expanded only if the session has seen the schema.
Commit 39564c82 always put the role's name into its path, which had been [rejected](checks-used-the-wrong-role.md) before. It was reverted, because a tester found that it spread the defects of the expansion to every role:

| Find | Cause | After the revert |
|---|---|---|
| Inside `SECURITY DEFINER`, the caller's function ran as the owner, and read a table without a grant | `compile_function` inherits the caller's expanded path | Open for a session that has seen the role's schema |
| `SET ROLE` moved a prepared `timestamptz` literal by 9 hours | Each `SET ROLE` changed the path, and `plan_prepared_statement` then takes the current zone | Gone without a schema. With one, PostgreSQL takes the current zone too. Open for a path that differs only in schemas that do not exist |
| `SET search_path FROM CURRENT` stored the creator's name | It stores the statement's expanded path | Open if the creator has a schema |
| A schema without `USAGE` gave 42501, and a renamed role found the schema of its previous name | The expansion checks no privilege, and is not repeated | Open for a session that has seen the schema |
| `CREATE TABLE` beside a role's cursor with a volatile function gave 0A000 | The path had two schemas | Gone without a schema |
| 20 joins under `SET ROLE` to 100 or 300 roles in turn took 260 to 273 µs of CPU each, about ninefold the 19 to 34 µs before | Each role had its own plans, which overflowed the plan cache of 8 MiB | Roles without a schema share plans again |

No fix of the open ones was attempted. It needs `"$user"` to stay in the path, and to be resolved for the acting role when a name is bound.

## Still open

| Bug | Attempt or obstacle |
|---|---|
| `"$user"` for a user of the users file | Always expanding it gives each payment a path of two schemas. A session then cannot run a statement on the rows of its last locking read (`may_be_shadowed`), which roles never do. Tried by setting such a path: 300 read-then-write payments on a busy machine with memory-backed storage took 27, 21 and 24 ms each, against 12, 18 and 25 ms, which is too noisy to accept it. Reading the schema at the login would make these logins depend on the database, and still miss a later schema |
| The dump of an ambiguous function of 0.7.0 | Not attempted. Which column `value` names depends on the tables and the caller's path when the body runs, so the catalog has no single text to show |
| The dump of partitions with subscripts of both releases | Their checks differ in meaning, and `ATTACH PARTITION` requires equal ones. No dump can both keep the meanings and restore |
| A duplicate declaration, or an assignment to `SQLERRM` | Not attempted. A dump restores such a function only if `check_function_bodies` turns the check off, and that variable does not reach the writer |
| A `regclass` variable that is cast to `oid` | Not attempted. The variable holds a name. Resolving it at the cast would replace the error by another table's OID after a rename |

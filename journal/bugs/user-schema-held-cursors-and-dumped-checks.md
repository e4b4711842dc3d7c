# `"$user"`, cursors `WITH HOLD` and dumped checks gave wrong answers

**Found by** testers of earlier fixes, all models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After another session or a function had created the schema of a role, that role's `INSERT` still wrote to the table in `public` | `"$user"` was expanded only if the session had seen the schema | The path of a role always has its name. The plan's catalog version then covers the schema like any other | `test_user_schema_of_another_session_is_found`, `acting_roles.sql` |
| A cursor `WITH HOLD` returned dates and texts of the zone of its `DECLARE` | It computes all rows at once. PostgreSQL does so at each fetch, and at the commit | A fetch gets 0A000 if the zone had changed by then, and the query converts a `timestamptz` or calls a stored function | `cursors.sql` |
| A restored check or generated column of a partitioned table of 0.7.0 got another meaning for a `jsonb` subscript | The catalog kept the subscript, so that partitions of both releases can be attached again | It does so only if such a table has an expression of the same name under the current rules | `test_dumped_definition_keeps_its_meaning`, `test_dumped_checks_can_be_attached_again` |

**Cost.** With the default path, each role has its own plans, which was why this fix had been [rejected](checks-used-the-wrong-role.md). `SET search_path = public` shares them again.
A login and `SET ROLE` read one catalog row less. A role's cursor with a volatile function counts `CREATE TABLE` as a change, as under any path with two schemas.

## Still open

| Bug | Attempt or obstacle |
|---|---|
| `"$user"` for a user of the users file | The same fix gives each payment a path of two schemas. A session then cannot run a statement on the rows of its last locking read (`may_be_shadowed`), which roles never do. Tried by setting such a path: 300 read-then-write payments on a busy machine with memory-backed storage took 27, 21 and 24 ms each, against 12, 18 and 25 ms, which is too noisy to accept it. Reading the schema at the login would make these logins depend on the database, and still miss a later schema |
| The dump of an ambiguous function of 0.7.0 | Not attempted. Which column `value` names depends on the tables and the caller's path when the body runs, so the catalog has no single text to show |
| The dump of partitions with subscripts of both releases | Their checks differ in meaning, and `ATTACH PARTITION` requires equal ones. No dump can both keep the meanings and restore |
| A duplicate declaration, or an assignment to `SQLERRM` | Not attempted. A dump restores such a function only if `check_function_bodies` turns the check off, and that variable does not reach the writer |
| A `regclass` variable that is cast to `oid` | Not attempted. The variable holds a name. Resolving it at the cast would replace the error by another table's OID after a rename |

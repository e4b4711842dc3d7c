# PL/pgSQL statements differed from PostgreSQL

**Found by** a model's independent tests of 0.7.0; the cases marked * by the model that wrote the fix, by reading.

| Effect | Cause and fix |
|---|---|
| After an inner handler, `SQLSTATE` reported an overdraft as a duplicate | All handlers shared two variables. The end of a handler restores them |
| `RAISE LOG` lost the writes and errors of its arguments | The parser dropped the statement. Only the message is dropped now |
| Variables of a domain took any value | They had only the base type. Each assignment runs the cast to the domain, also for parameters, `%TYPE` and `%ROWTYPE` |
| A refused assignment set a `NOT NULL` variable to NULL | The check followed the assignment |
| `FOUND` was reset by schema changes, and kept by a failed `INTO STRICT` | It is set before the row count is checked, and only by queries and writes |
| `RETURN QUERY` rounded 10.5 into an integer | It used the casts of an SQL function, and now gets 42804 |
| `FOREACH` over NULL, a NULL or repeated option of `RAISE`*, and `GET STACKED DIAGNOSTICS` outside a handler* succeeded | They get PostgreSQL's errors |
| `WHEN feature_not_supported` hid an unsupported construct*, and no handler caught the 55000 of `currval` | A handler catches only a raised 0A000, and any 55000 |
| A `FOR` loop failed before its first iteration for an error in a later row* | Each row is converted when it is assigned, and the error of a query that has not written waits for PostgreSQL's batch |
| A handler caught the end of a sequence on the snapshot, and the commit got 40001 for ever | The statement recorded only values. It now also records the 2200H |
| `x.*` meant the record although the query has a table `x`; a `regclass` was assigned to text as its OID* | 42702; the name |
| 201 of 249 condition names were unknown | The table is now that of PostgreSQL 15 |

**Cost.** One more expression for each assignment to a variable of a domain. A function that relied on a cast in `RETURN QUERY` needs an explicit one, as in PostgreSQL.

**Regression,** found by a model's test of the fix. `RAISE DEBUG '%', NEW` in a trigger failed every write with 0A000, because the arguments now ran.
Each argument is now a step of its own, which is skipped if its planning gets 0A000 or 42883. Such an argument is planned again at each call.

**Not changed.** Definitions that PostgreSQL refuses, such as a repeated declaration, are still accepted, because stored ones must keep loading.
A failed conversion in `SELECT ... INTO a, b` assigns neither variable, whereas PostgreSQL has assigned `a`.

**Tests.** `tests/sql/scripts/plpgsql_statements.sql` and `exception_blocks.sql`.

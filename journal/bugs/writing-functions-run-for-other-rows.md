# Functions that write ran for other rows than in PostgreSQL

**Found by** a model's independent tests of 0.7.0; the cases marked * by the model that wrote the fix.

| Statement | Effect | Fix |
|---|---|---|
| `SELECT post(id) ... ORDER BY priority LIMIT 2` | Posted every row | Volatile targets and set-returning functions follow the sort |
| `SELECT ... WHERE post(id) > 0 LIMIT 2`*, or with a second condition | Posted every row | Volatile conditions come last, above the buffer of the scan |
| `SELECT * FROM post(7) WHERE NOT EXISTS (...)` | Posted although the condition was false | Such a condition is the outer side of a join with the source |
| A call in a subquery of an unused column | Never ran | A subquery is volatile if its query is |
| An outer condition on a subquery that groups, has a window or is a `UNION`* | Posted the rejected rows | The condition enters that subquery where PostgreSQL's does |
| A function in the `FROM` of a correlated subquery | Ran for each outer row | The planner knows which operators repeat, and keeps the function's rows |
| `WITH p AS (SELECT post(id) ...) ... LIMIT 1` | Posted every row | An item with one scan streams |
| `SELECT post(id) INTO`, and an SQL function | Posted every row | They stop after the first row. Only an SQL function completes a query whose `WITH` writes; the first fix did so for `INTO` too, which a model's test of it found |
| `INSERT (b, a) VALUES (currval(...), nextval(...))`, or such a default | Stored the previous row's ID | Volatile defaults join the values, and one row has the order of the table's columns |
| `currval` in the `RETURNING` of a joined `UPDATE`, or beside a writing `WITH` item | Gave every row the last ID | It is computed with the row's assignments; beside several rows of an item it gets 0A000 |
| An Execute with a row limit | Committed the writes of all rows | The writer stops a query at the last fetched row |

**Cause.** Each rewrite had its own idea of volatility, or none, and none could see into a subquery.

**Not exact.** Operators push their rows, so a `WITH` item with several scans and the query of a `FOR` loop cannot pause. They are computed completely.
A `WITH` item defers its error until a scan reaches it. Both get 0A000 if a function has written for a row that PostgreSQL would not have computed.
Inside a block, a portal's execution on the snapshot still computes all rows. If a later statement reads the writes of unfetched ones, the commit gets 40001.
Running an item on a coroutine was rejected: frames and meters are stacks.

**Wrong guesses,** corrected by PostgreSQL 15. `EXECUTE ... INTO` runs its query to the end. A `FOR` loop fetches 10 rows and then 50 at a time, but single rows in a `DO` outside a block.

**Test.** `tests/sql/test_side_effects.py` compares the calls of about 100 statements.

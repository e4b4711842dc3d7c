# `FETCH` used the role, time zone and functions of the cursor's start

**Found by** the tester of clients, a model. After `SET ROLE`, a cursor's function still read a table that the new role may not read. Rows also missed a new `TimeZone`, a replaced function, and a new table whose absence a handler had caught.

**Cause.** A suspended execution keeps its context and its pages, and only the tables of planned statements counted as its dependencies.

**Fix.** Such a fetch gets 0A000. Following PostgreSQL is not possible, because the commit repeats the query once, at the position of `DECLARE`.

**Limit.** A query counts as using the time zone if it calls a stored function, or if its result or one of its tables has a `timestamptz` column. The rows of a cursor `WITH HOLD` keep their zone, and a function that a `DO` block replaces is not noticed.

**Test.** `tests/sql/scripts/changed_cursor_rows.sql`.

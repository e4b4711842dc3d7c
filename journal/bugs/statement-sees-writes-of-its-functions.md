# A statement saw the writes of its own functions

**Found by** a model's review of the documented differences of 0.7.0. In `SELECT debit(1), get_balance(1)`, the `STABLE` function returned the new balance.
So did a subquery, and the inner side of a join. PostgreSQL returns the balance from before the statement.

**Cause.** A transaction has one version of each page, and only the first scan of a table ended before the functions ran.

**Fix.** A write inside a function gives the previous row to each enclosing statement that can still scan that table, or that calls a `STABLE` function that may read one.
A scan loads the previous version in place, which keeps its order and its cost. Only rows that have left their key or index entry follow at its end.

**Rejected.** Refusing each such scan: joining payments to their accounts usually reads columns that no function changes. Buffering the whole join first: with `LIMIT`,
the statement would read, and so own, the pages of all rows.

**Cost.** None for a call without a table, or after the only scan of a table. Otherwise one copy of each changed row, up to 256 MiB per table. A repeated scan that is not by
the primary key tests each moved row. A scan in key order cannot merge those rows, and gets 0A000.

**Regressions,** found by a model's test of the fix. A write that a failed block had undone still caused 21000 in an upsert and 0A000 in an ordered scan, and so did a change of another index
than the scanned one. Changes are now recorded per index, in a log that a failed block truncates. Each takes about 48 bytes.

**Tests.** `tests/sql/scripts/function_visibility.sql`, and generated queries in `tests/sql/test_side_effects.py`. Those found that the first fix let an uncorrelated subquery
of a condition write in the middle of a scan.

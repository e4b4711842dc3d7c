# Leads about sessions that led to no change

The testers, all models, left these.

| Lead | Verdict |
|---|---|
| A committed large result that ends in 08007 rolls back its `SET` | It does not; `OneRoundTripTest.FailedReadOfLargeResultDoesNotDenyTheCommit` checks that |
| A suspended portal keeps its old `current_setting` after a `SET` | It does. PostgreSQL 15 gave the old value with a sort and the new one without. The function is STABLE, which allows one value per statement. It is now a listed difference |
| 40001 in a last round with `ROLLBACK TO` or COPY, or under a short timeout | In 1,900 random transactions beside contended rows, with `COPY TO` but without `COPY FROM`, these alone never gave 40001. It took an SCN function in a transaction of several round trips, or over 64 MiB of results. The client then gets the changed result before the error, as promised |
| pgJDBC's `updateRow` gets 42601 | It does, and changes nothing. The driver finds a column's name through the table OID of the result, which is 0. Updatable result sets would be a new feature |

# FETCH was refused although nothing that it read had changed

**Found by** an independent test of [an earlier fix](cursors-and-execute-gave-other-rows.md). `FETCH` got 0A000 after an upsert that updated nothing, or after an unrelated `CREATE TABLE`.

**Cause.** The `WriteSet` took each row lock of a write as a change, and each schema change as a change of every table.

**Fix.** A `RowWriteObserver` does not get a row that `ON CONFLICT ... WHERE` or a trigger skips. Creating or dropping an index counts as no change.
`CREATE TABLE` counts only for a function whose search path has several schemas, because the new table could hide the one that it reads.
Other schema changes still count for every table, since they can replace a view or a function.

**Test.** `tests/sql/scripts/changed_cursor_rows.sql`.

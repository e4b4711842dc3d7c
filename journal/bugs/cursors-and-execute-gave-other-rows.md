# Cursors and EXECUTE gave other rows and values than PostgreSQL

**Found by** a model's independent tests of 0.7.0.

| Effect | Cause and fix |
|---|---|
| A cursor `WITH HOLD` survived `ROLLBACK TO`, with rows that never committed | Held cursors are not among the portals. The rollback and a Close message now visit them too |
| A cursor `FOR UPDATE` returned a row that its transaction had settled or deleted | It reads the pages of its start. `LockedRowTracker` compares each locked row with the current one, and the fetch gets 0A000 |
| A later test found that it still returned a row that was deleted and inserted again, or updated to equal values | The content was equal. A `WriteSet` now has the rows that the transaction has written since the query started, and `ROLLBACK TO` removes them again |
| A `VOLATILE` function in a cursor missed the writes before the `FETCH` | Its statements also read the pages of the cursor's start, and the commit repeats them there. They now report their tables, and the fetch gets 0A000 if the `WriteSet` has one |
| `EXECUTE` read a `timestamptz` literal in the current zone | Only Bind passed on the zone of the preparation |
| `EXECUTE` passed `1e3` as text, refused 4.5 for an integer, and took an integer as a date | An argument had no type. It now gets its assignment cast |
| `EXECUTE` returned other columns after a schema change | It now compares the description, as Bind does |

PostgreSQL skips such a changed row. That was rejected, because the commit runs the query again at the position of `DECLARE`, where it could not know which rows a later write changes.
Refusing every fetch after a write was rejected too: fetching a row and then updating it is the usual loop.

**Cost.** Up to two more lookups for each row that a locking cursor returns after a write, and one more plan lookup for an `EXECUTE` that returns rows.
While such a cursor is open, each written row takes about 30 bytes. A write that an `EXCEPTION` block has undone still counts, and so does a write of another row of the table that a volatile function reads.

**Tests.** `tests/sql/scripts/changed_cursor_rows.sql`; `test_execute_keeps_the_meaning_of_its_statement`.

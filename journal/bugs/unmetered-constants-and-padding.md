# Long constants and padding stalled a thread

**Found by** the clients tester, a model. Each statement blocked the other sessions of its thread for up to 36 s, or got its instance evicted.

| Trigger | Cause | Fix |
|---|---|---|
| `ORDER BY repeat('x', 16000000) LIMIT 1`, or 55 long sort keys in a read-only user's key lookup | A constant is charged once, and a sort charged only whole rows that it kept | `append_key_value` charges each value, also for groupings, lookups and index entries |
| An UPDATE of an integer beside a `char(10000000)` column | Each decoded row was padded without a charge | Adding and removing padding are charged. The padding of a large value also counts towards the 256 MiB of a row |
| `SET body = repeat('x', 16000000)` after `FOR UPDATE` | Copying the constant was free, so the preview checked its limit of 8 MiB only every 128 rows | `append_stored_value` charges each large value |

**Tests.** `ExecutorTest.ConstantsAndPaddingAreCountedForEachRow` and `PaddingOfLargeValuesCountsTowardsTheMemoryLimit`.

**Cost.** Statements with long keys or `char(n)` columns run in slices slightly earlier; not measured. They are as slow as before, but yield.
A tester of the fixes, a model, measured online schema changes of tables with very wide `char(n)` columns at 1.2 to 19 times their earlier duration.

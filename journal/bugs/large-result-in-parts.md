# A very large result that was fetched in parts got 40001

| | |
|---|---|
| Found by | Reading |
| Symptom | A one-round-trip write on contended rows got 40001 if it had over 64 MiB of results and executed a portal several times |
| Cause | `GapStream` had one gap per statement, so the round sent the rows of its snapshot before the commit |
| Fix | Each fetch gets its row count from the program's result, and the stream moves to the next gap after that many rows |
| Tests | `LargeResultIsDividedAmongTheFetchesOfAPortal`, `LargeResultOfAWriteThatIsFetchedInPartsCommitsOnce` and `test_very_large_result_that_is_fetched_in_parts_never_conflicts`. With the limit lowered to 128 KiB, 1,300 random episodes matched PostgreSQL |
| Cost | As for other results above 64 MiB, a read that fails after the commit gives 08007 |

A fetch after a later statement [was fixed later](large-result-fetched-late.md).

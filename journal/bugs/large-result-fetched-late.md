# A very large result that was fetched after a later statement got 40001

| | |
|---|---|
| Found by | Reading |
| Symptom | A one-round-trip write on contended rows got 40001 if it had over 64 MiB of results and fetched from a portal after a later statement |
| Cause | `GapStream` filled its gaps only in the order of their statements, so the round sent the rows of its snapshot before the commit |
| Fix | It buffers up to 64 MiB of rows for later gaps, within the session's memory, and evicts the last gaps first. Another pass on the same snapshot fills those. Gaps in order still take one pass and no buffer |
| Tests | `LargeResultThatIsFetchedAfterALaterWriteKeepsItsOrder` and `LargeResultsThatAreFetchedInReverseOrderCommitOnce` failed without the fix. Also `BufferOfALateFetchIsEvictedForAWideRow` and `test_very_large_result_that_is_fetched_after_a_later_write_never_conflicts` |
| Comparison | With the limit lowered to 128 KiB, 3,562 random episodes on contended rows matched PostgreSQL. They had at most one writing portal, because of the difference below |
| Earlier attempt | A first pass that measured each result. It was dropped because it changed the path of every large result |
| Cost | A read that fails after the commit gives 08007. Each further 64 MiB of early rows takes a pass over all statements: alternating between two portals of 400 MB took 3.7 s instead of 2.1 s, in one run on a busy machine |

The comparison found an older difference, which is unchanged. If two portals of `UPDATE ... RETURNING` are bound before either runs, and the first one is suspended,
PostgreSQL's second one skips the rows that the first has changed. Here it updates them again.

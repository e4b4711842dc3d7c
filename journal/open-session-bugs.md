# Open: 40001 in one round trip

None of these loses data or gives a wrong result. They come from reading. `test_very_large_result_that_is_fetched_in_parts_never_conflicts` shows the first, as an expected failure.

| Trigger, on contended rows | Cause | Next step |
|---|---|---|
| Over 64 MiB of results, and a portal that is fetched in parts or after a later write | The session streams results only in the order of their statements | Buffer the rows of later fetches, and repeat the program on the snapshot for those that do not fit. This was written, but neither built nor tested |
| Over 64 MiB of results from a write of over 256 pages; see `test_bulk_write_with_a_very_large_result_never_conflicts` | Applying its record would overwrite the versions at its read SCN, so it streams before the commit | Let the sliced run open a snapshot while it holds its locks, and keep it until the session has registered it. Only designed. Keeping all versions from an earlier snapshot on would archive every change of a hot page |
| Reads of over 256 busy leaves, with `current_scn()` in an argument of `set_config`; see `test_write_that_stores_current_scn_in_a_variable_never_conflicts` | At its read SCN a program computes another value than the session has set, and 1,000 attempts cannot reserve all leaves | Unknown. The value can decide how the session parses the later statements |

The first two were left because each adds a path that reads results after the commit. That code has already [committed a write twice](bug-write-commits-twice.md), whereas 40001 is safe to retry.

# Open: 40001 in one round trip

None of these loses data or gives a wrong result. They come from reading. `test_very_large_result_that_is_fetched_in_parts_never_conflicts` shows the first, as an expected failure.

| Trigger, on contended rows | Cause | Next step |
|---|---|---|
| Over 64 MiB of results, and a portal that is fetched in parts or after a later write | The session streams results only in the order of their statements | Repeat the round's steps at the read SCN, instead of its program |
| Over 64 MiB of results from a write of over 256 pages; see `test_bulk_write_with_a_very_large_result_never_conflicts` | Applying its record would overwrite the versions at its read SCN, so it streams before the commit | Let the writer register that SCN before it commits |
| Reads of over 256 busy leaves, with `current_scn()` in an argument of `set_config`; see `test_write_that_stores_current_scn_in_a_variable_never_conflicts` | At its read SCN a program computes another value than the session has set, and 1,000 attempts cannot reserve all leaves | Unknown. The value can decide how the session parses the later statements |

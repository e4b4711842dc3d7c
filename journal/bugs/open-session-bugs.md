# Open: 40001 in one round trip

None of these loses data or gives a wrong result, and 40001 is safe to retry. They come from reading. `tests/drivers/test_busy_table.py` has their expected failures.

## Over 64 MiB of results from a write of over 256 pages

Applying its record would overwrite the versions at its read SCN, so it streams before the commit.

**Attempts.** Without the limit of 256 pages, `test_bulk_write_with_a_very_large_result_never_conflicts` passes. But a bulk UPDATE that split its pages then
[committed and got 08007](4.5-one-round-trip-40001.md#regressions), which is worse. Reading directly before the commit's SCN failed beside another writer.

**Next step.** Let the sliced run open a snapshot while it holds its locks, and keep it until the session has registered it. Keeping all versions from an earlier snapshot on would archive every change of a hot page.

## `current_scn()` in an argument of `set_config`, with reads of over 256 busy leaves

At its read SCN a program computes another value than the session has set, and the retries cannot reserve all leaves.

**Attempt.** With limits of 8,192 reserved keys and 16,384 previewed pages, `test_write_that_stores_current_scn_in_a_variable_never_conflicts` still timed out in three of three runs. Any such limit also only moves the trigger.

The value can decide how the session parses the later statements, so the session needs it before the program exists. A fix must therefore block all writes to the tables that the transaction reads,
from that SCN until its commit. No such lock exists, and it would stop the payments for that time.

# Open: 40001 in one round trip

None of these loses data or gives a wrong result.

| Trigger | Found by | Cause | Next step |
|---|---|---|---|
| A contended row, over 64 KiB of results, and `ROLLBACK TO`, a portal that is bound before a write, or one that is executed twice | The protocol tester, a model | `stop_deferring` keeps the flush threshold, and a sent result cannot be replaced | Hold the output of every round that has a write. `test_one_round_trip_with_rollback_to_and_large_result_never_conflicts` is expected to fail |
| An autocommit write with over 64 MiB of `RETURNING` | The same | Even held output is sent at that size | Spill the output |
| A write with `current_scn()` whose reads span over 256 busy leaves | Reading | Its 1,000 attempts cannot reserve all leaves | Reserve a whole tree |
| An online index build that waits over 10 s for a large transaction | The tester of the SQL of 0.5.0, a model | The collector takes the waiting step for a dead session | Make the abort read the pages of the next step, so that it waits too |

`test_autocommit_write_with_a_very_large_result_never_conflicts` and `test_a_schema_change_outlasts_a_long_transaction` show the second and the last row, as expected failures.

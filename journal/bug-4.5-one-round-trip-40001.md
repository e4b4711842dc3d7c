# One round trip still got 40001

The protocol tester, a model, found the first two rows. The third comes from reading.

| Trigger, on contended rows | Cause | Fix |
|---|---|---|
| Over 64 KiB of results, with `ROLLBACK TO`, `DISCARD ALL`, `ANALYZE` or an open portal | The round ran on a snapshot and sent its results before the commit | It holds up to 64 MiB |
| Over 64 MiB of results | They fit neither a program's output nor the held one | The program commits first and returns digests and its read SCN. The session repeats it on that snapshot and streams the rows |
| `current_scn()`, and reads of over 256 busy leaves | The results had to hold at the snapshot's SCN, and no retry could reserve all leaves | The program takes its read SCN, from a trial run, as `current_scn()` |

- **Tests.** `OneRoundTripTest`, `tests/drivers/test_busy_table.py` and `test_one_round_trip_with_rollback_to_and_large_result_never_conflicts`.
- **Cost.** One byte per program. A read that fails after the commit gives 08007. A conflicting transaction with `current_scn()` runs three times on the writer.
- **Rejected.** Spilling the snapshot's output still needs an attempt without a conflict. A larger program output would be copied on the writer's thread and stored in a receipt.
- **Found on the way.** The pages of the tests' `MemoryEngine` had SCNs one below those of their commits.
- Two combinations [remain open](open-session-bugs.md).

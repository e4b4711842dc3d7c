# One round trip still got 40001

The protocol tester, a model, found the first two rows. The others come from reading.

| Trigger, on contended rows | Cause | Fix |
|---|---|---|
| Over 64 KiB of results, with `ROLLBACK TO`, `DISCARD ALL`, `ANALYZE`, a catalog query or an open portal | The round ran on a snapshot and sent its results before the commit | It holds up to 64 MiB |
| Over 64 MiB of results | They fit neither a program's output nor the held one | The program commits first and returns digests and its read SCN. The session repeats it on that snapshot and streams the rows |
| `current_scn()`, and reads of over 256 busy leaves | The results had to hold at the snapshot's SCN, and no retry could reserve all leaves | The program takes its read SCN, from a trial run, as `current_scn()` |
| Such reads through a portal that is fetched in parts, or after a later write | A program reported each result in one piece and in the order of the statements | Each fetch has a gap, and the session divides the rows among them |
| Over 64 MiB of results on a snapshot | Held output was sent at that size | The rows are discarded, and the commit streams them as above. Any other end repeats the round |

- **Tests.** `OneRoundTripTest`, `tests/drivers/test_busy_table.py` and `test_one_round_trip_with_rollback_to_and_large_result_never_conflicts`.
- **Cost.** One byte per program. A read that fails after the commit gives 08007. A conflicting transaction with `current_scn()` runs three times on the writer.
  A round that discards rows and then commits no write runs twice.
- **Rejected.** Spilling the snapshot's output still needs an attempt without a conflict. A larger program output would be copied on the writer's thread and stored in a receipt.
- **Found on the way.** The pages of the tests' `MemoryEngine` had SCNs one below those of their commits.
- **Comparison.** 324 random protocol episodes beside a contended row matched PostgreSQL, except for 40001 in several round trips or with COPY or a session function above 64 KiB.
- Some combinations [remain open](open-session-bugs.md).

## Regressions

The commit tester, a model, found both.

- A bulk UPDATE that split its pages committed and then got 08007: the session can register the read SCN only after the commit, whose apply overwrote those versions.
  Reading directly before the commit's SCN still failed beside another writer. So a write of over 256 pages again streams first, at the cost of one more run, and a smaller one
  prefers its earlier snapshot. `BulkWriteReadsItsLargeResultBeforeItCommits` shows it.
- A FATAL error resized the output to an offset from before the streamed rows. `test_termination_adds_no_padding_to_a_large_result` failed without the fix.

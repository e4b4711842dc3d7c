# Review of the tests that 0.6.1 changed

A model that wrote none of these changes compared each with its earlier form: limits, timing, workload, seeds and assertions. No test was removed.

## The first fixes after 0.6.0

| Test | Change | Verdict |
|---|---|---|
| `LaggingAsynchronousStandbyDelaysNoRecovery` | A fixed retention limit instead of a drawn one | Weaker; restored. The earlier form passes seeds 1 to 160 |
| `test_read_fails_while_the_snapshot_loop_is_stalled` | No longer expected to fail; three reads; no load; a timeout of 30 s instead of 12 s | The timeout was weaker; restored. The load made the test wrong: a read may share a registered snapshot and succeed, as in 1 of 5 runs |
| `SurvivesHandoffsUnderLoad` | No formats in the last 50 ms before a handoff | Weaker; restored, with a fix of the applier |
| `PromotionEndsOnlyTheRegistrationOfADeadReader` | The reader crashes instead of losing its connection | Same limit of 11 s. The earlier form required [a bug](../bugs/paused-readers.md), and a new test asserts the opposite for a closed connection |
| `test_report_lists_the_protected_commit_that_follows_a_lost_one` | A large row on a slow link instead of a cut | Same assertions. A peer now replaces the cut link, so the earlier form loses no commit if it is delayed by 2 s. The new one passes with that delay |
| `ForcedCutTest`, `StandbyBeforeItsBarrierGetsOnlyDurableFrames` | The relay is cut too | As strict: this keeps the original fault |
| `HangingStandbyDiskCausesADegradationInTime`, `CommitsResumeInTimeAfterTheLargerPartLosesTheStore`, `MemberWithoutAStandbyLinkCommitsOrLeavesWithoutAssistedShipping`, `DistantOldPrimaryCountsAsStableDespiteItsLag`, `test_snapshot_of_the_applier_survives_its_pause`, `test_very_large_result_that_is_fetched_in_parts_never_conflicts` | No longer expected to fail | Stricter, with the same limits |
| `test_gap_is_reported_and_starts_a_new_series` | Two more assertions | Stricter |
| `test_increment_that_may_share_a_damaged_file_is_replaced` | Added in this range, and then changed to require a restorable backup instead of an error | Stricter |
| `DelaysOnlyRaftStreams` | ThreadSanitizer ignores races in `memcmp` instead of those on the HTTP workers | Stricter for the handlers, but it covers every `memcmp` of that test program. 50 of 50 runs pass |
| The fixtures of shipping, apply, the writer, pgwire and the simulator | Follow changed interfaces, or add optional faults | As strict |

One test was added and reverted within the range, together with the behaviour that it checked.

### Failures by chance

- The 16 new or changed process tests passed 5 runs each, at a load average of 70 on 32 cores.
- The new simulations, those that are no longer expected to fail, and the two that still are had no unexpected failure with seeds 9 to 48.
- The other new unit tests use simulated time, no time, or wait for a condition. They were only read.
- The expected failures in pytest are not strict, and those in GoogleTest skip, so either result passes.

## The later fixes

| Test | Change | Verdict |
|---|---|---|
| `SurvivesHandoffsUnderLoad` | The workload of 0.6.0, with ten seeds instead of one | Stricter |
| `test_a_slow_member_stops_commits_for_less_than_two_seconds` | Adds 700 ms, and 900 ms as an expected failure | Stricter. The case of 900 ms was dropped once, and restored |
| `test_peer_resumes_in_time_after_the_storage_link_of_its_executor_becomes_slow` | No longer expected to fail; runs alone | Stricter, with the same limit of 1.5 s. 15 runs took 0.86 to 1.19 s at a load average above 100 |
| `test_rare_catalog_query_matches_postgresql` | No longer expected to fail, and accepts no 0A000 | Stricter |
| `RestartedWriterEndsThePartsOfItsPredecessor` | No longer expected to fail; supplies the abandoned SCN itself | Narrower, because it checks only the writer. The new `AbandonedPartsTest` checks the whole path |
| `PreviewedRowIsNotReturnedUnderOutdatedDescription` | Expects no BindComplete before the error | As strict; PostgreSQL fails the Bind too |
| `LateResponseKeepsTheConnectionAndCausesNoDrain` | The slow append is 300 ms old instead of 1 s | As strict: its last assertion shows that this age still causes a drain |
| `ConstantsAndPaddingAreCountedForEachRow` | Uses a shared function | Unchanged |

The first new pgwire tests passed 60 runs each. Later new tests were not repeated for this review.

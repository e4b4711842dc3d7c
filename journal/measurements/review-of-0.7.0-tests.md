# Review of the tests that 0.7.0 changed

A reviewer, a model that wrote none of these changes, read the differences of the existing tests, checkers and harness since an earlier build of this release, and read the new process tests for races.
For tests that moved to other files, a script listed the removed lines that appear nowhere else. The verdicts come from reading, unless a run is named.

## Existing tests

| Change | Verdict |
|---|---|
| Renames in the storage, pgwire and program tests; the splits of `tools_test.cc`, `backup_test.cc` and `known_damage_test.cc` | Equal. No assertion is missing |
| Five tests in `store_member_health_test.cc` and `LeaderMovesAfterOneTimeoutInTheFirstSecondOfAnEpoch` first make the leader silent | Narrower, with cause: a timeout alone must no longer move the leader. The limits are unchanged, and new tests cover the other case |
| `KeepsDirectoryLockedAfterItsDescriptorIsClosed` drops both descriptors | Equal. With one, it would pass trivially |
| `LeasedTimeCountsOnce...` offers 350 and 400 ms instead of hours | Equal: the comparisons are exact. A new test covers future times |
| `RelocationChangesOnlyRowsThatStillHoldTheReference` | As strict, for the new annotation |
| The history checker checks times after clock steps too | Stricter than disabling the checks, and identical without a step. Random seeds that end in 7 now have steps, whose readings it excuses |
| The simulated operator asks for one round of statuses | Equal. So only unit tests cover `StatusRounds` |
| `JdbcChecks` expects `SERIALIZABLE` after a request for `REPEATABLE READ` | As strict, for changed behaviour |
| Two tests wait with `redo dump --include-void` | Equal. Only a precondition changed |
| Three tests accept only success or 08007; `pause_command` fails when the command exits | Stricter |
| Generated programs are in `tmp_path`; `WallClock` is extracted; `run_runbook` selects its block; the examples' retry test creates its accounts | Equal |
| The compatibility test continues the stored backup | Stricter |
| `test_following_reports_and_replaces_a_damaged_base_backup` has more data | Equal assertions. The data establishes its assumption that the replacement outlasts the timeout |
| `test_19_long_scans...` runs alone, after it missed its timeout beside other clusters | Its own load and limits are unchanged, so accepted. It no longer shows that apply keeps up on shared cores |
| Process tests keep their data in memory | Less coverage of a real file system, with cause. `test_real_disk.py` checks results there, but no time limits |
| `ReleaseRedo` and backup claims became holds, in the storage tests and the kill points of `test_backup.py` | Equal, with new checks of a stale revision and of format 1 |
| `IgnoresASiteWithARedoGapOnlyWhileNoSeedIsUnfinished` gives the seed retained offsets | Narrower, for changed behaviour: a seed that has itself lost redo no longer retains values |
| The pgwire tests of leaf reservations, and `row_lock_table_test.cc`, now test row locks | Replaced for changed behaviour. Conflicts fail earlier. The random test keeps its 300 seeds, but accepts deadlock victims other than the oldest owner. The reviewer read only part of the new `row_lock_test.cc` |
| `LargeResultAfterRollbackTo...` and `HeldOutputIsCharged...` use `UPDATE` and `SELECT` | Equal limits, with cause: `RETURNING` now locks, and would leave the path under test |
| `test_locking_reads_through_an_index...` accepts no 40001 | Stricter |
| `test_every_result_fits_one_serial_state` has an idle timeout of 100 ms; simulated clients release their locks | Equal seeds and checks |
| `test_program_of_a_dead_origin...` repeats its `UPDATE` after 40001 | Weaker, with cause: a change of members ends the lock. Such a run commits after the change, and so misses the order under test. The repetition lacked a rollback for a 40001 at the `UPDATE`, which was added |
| `RefusesToSkipAPageOfAPartBelowTheCheckpoint` moved to `checkpoint_reader_test.cc`; the pause point after `ReadPages` also counts a refusal | Equal assertions, now with pages that really are corrupt |

## New process tests

| Test | Races |
|---|---|
| `test_process_environment.py`, `test_option_values.py`, `test_examples_reject_invalid_payments...` | None found |
| `test_login_waits_for_an_expired_write_lease...` | None found. It asserts only a lower bound |
| `test_real_disk.py` | None found. Each step is idempotent, and the rows are compared exactly |
| `test_clock_steps.py`, `test_backup_copies.py`, `test_last_copies.py`, `test_runbook_undoes...`, `test_dump_prints_no_unprotected...` | None found. Like most tests, they need single statements to succeed, so a stall that outlasts the write lease fails them |
| `test_row_locks.py`, `test_retention_holds.py` | None found. An eviction of an instance would fail the former with 40001 |

No process test asserts the duration of `status` or of a role command.

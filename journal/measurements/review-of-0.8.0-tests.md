# Review of the tests that 0.8.0 changed

A reviewer, a model that wrote none of these changes, read the differences of the existing tests, fixtures and simulator between 5b61de96 and 7d3a5b0f, and read the new tests for races.
Those verdicts come from reading. Nothing was built or run for them. The new SQL scripts were only searched for shared objects, catalog queries and sequences.

## Existing tests

| Test | Change | Verdict |
|---|---|---|
| `run_delayed_update` in `values_test.cc` | Expects a returned program at a limit of 40 work units too, not only at 0 | As strict, for changed behaviour: each limit still has one exact outcome, and the seeds, timing and mutations are unchanged. The writer now resumes the `UPDATE` at three of the five drawn limits instead of four |
| `test_rolling_upgrade` | `next_release.cmake` keeps the oldest cluster version and replaces only the newest | Equal: the range is 6 to 1000, as before. The test now starts at version 7 |
| `test_rolling_restart` | Follows the new procedure with `maintenance`, and reads the primary from `status` | As strict, for the changed procedure. It restarts the same processes under the same load and still expects epoch 3. The final roles and the list of standbys are new checks |
| `RefusesALaterFormatVersion` | Version 5 instead of 3 | Equal: 5 is the first unsupported version |
| `DetachedRecordNeedsEverySiteThatCouldHaveChangedIt` | Passes the epoch of a valid write lease | Equal. Without the lease, the refusals without an etcd majority would pass trivially. `CityWithoutEtcdNeedsTheWriteLease` covers a missing lease |
| `ReaderSurvivesTheReplacementOfSmallParts` | Opens a second writer before it counts the objects | Equal for the readers and the uploaded size. Weaker for the count: the second writer deletes the replaced parts, so the test would pass if a running writer deleted none. Restored as the reviewer proposed |
| `test_backup_survives_a_failover_and_an_outage_of_the_store` | Deletes every part at offset 0, of all files, instead of one part | Equal assertion, with cause: a replaced part now remains and holds the same bytes. The damage was wider than needed, and is again limited to one file. The check of `--release` is new |
| `RewindKeepsTheValuesBeforeTheNewStart`, now `RewindKeepsTheRedoAndValuesBeforeItsCheckpoint` | Also checks the start of the retained redo | Stricter |
| All tests on the storage `TestSite` or `SimulatedCluster` | Run at cluster version 7 | Equal assertions, but narrower: none runs at version 6, which a cluster uses until `upgrade finalize`. The stored databases do, and that of format 6 now checks the format of its control records |
| Random simulation seeds | Two more kinds of fault; `start_copy` is extracted | Equal checks and seed counts. Each seed draws other faults than before |
| `force_promotion_through`; `MatchesOrderedMap` | Functions are extracted | Equal |
| `check_scenario_with_expected_failure`, `PagesOfAcceptedRedoAreWritten...`, `PaymentOnAPageOfALargeDelete...`, `IgnoredElectionRequestIsRepeated` | Fail if the known issue does not show | Stricter. A slow machine cannot cause a second election request |
| `OutdatedRoutesOfRarelyUsedRangesAreCorrected` | An assertion replaces the expected failure | Stricter |
| Three tests in `standby_selection_test.cc` | Use `list_preferred_standbys` | Equal, or stricter where they compare the whole list |
| `LostWriteTest` | Encodes the control record at version 6 before it shortens it to format 3 | Equal |
| Tests on `TestObjectStore` | A conditional write of the stored content succeeds; objects have modification times | Equal: `S3Client` behaves so |
| Tests on `MemoryEngine` | It releases the locks of a commit after the commit | Equal: the writer now does so |
| `MemoryStorage`, `start_peer_applier`, `check_values`, the bindings of `ArchivedStream` | New fields and parameters | Equal |
| `DumpsMergedOrderWithTableKeyAndValues` | Also compares the table's definition | Stricter |
| `test_backup_commands.py` | Its database has another name than the default | Equal assertions |
| `test_stored_database_opens...`, `test_database_moves_in_both_directions`, `test_seed_exports_the_rows...`, `test_dump_describes_changes...`, `test_restore_uses_the_intact_blocks...`, the refusals in `test_role_commands.py`, `volatile_calls.sql` | More cases and assertions | Stricter |

## Changes after c8854e96

A second reviewer, also a model that wrote none of the changes, read the differences between c8854e96 and b23bf627. It ran single process tests on a busy machine, and no C++ test.

| Test | Change | Verdict |
|---|---|---|
| `test_dependents_keep_their_meaning` | Ends a scenario if PostgreSQL refuses the drop of the primary key before that of its foreign key | Weaker: it also accepted a 2BP01 for a view that depends on the key, and skipped the probes. **Restored.** PostgreSQL now gets the two drops in the other order, and its outcome and the probes must agree. The default seeds and 1002, 1024 and 1081 pass |
| `test_random_keys_survive_changes_and_a_failover` | A cache of 6 MiB instead of 64 MiB | Equal. In one run with frequent checkpoints, the table had 14 directory and 673 row pages before the snapshot, and 22 and 892 after the failover. The index has no bucket: its 229 nodes are below the lowest limit of 512, which also applied with 64 MiB. The test does not assert that buckets form |
| `test_ascending_copy_locks_no_other_row_of_a_table_with_random_keys`, the other process test with buckets | None, but buckets form later | Equal. Its table had 51 directory and 2,857 row pages, and it still fails as expected. The unit tests of buckets set their limit themselves |
| `test_backup_replaces_an_outdated_page_at_its_next_change[repeated]`, `test_increment_replaces_an_outdated_page_of_its_parent` | None, but their first backup now gets the right page | Weaker: they passed without a repair. Both repairs stay, because a backup that reaches no checked site still stores the outdated page. **Restored** by killing the storage of a and b for the first backup; the logs show both repairs. Each passed 30 of 30 runs |
| `test_backup_replaces_an_outdated_page_at_its_next_change[followed]`, `test_following_replaces_unchecked_pages_after_the_seed_of_their_site` | The same | Weaker: the first reached no repair of a page, and the row count of the second was right without its second base backup. **Restored** with `back_up_outdated_page`, as the reviewer proposed. Each passed 30 of 30 runs |
| `test_backup_without_standbys_fails_only_for_an_unprotected_commit`, in 608714d9 | Accepts a failure if the redo has an unprotected commit; a timeout of 3 s instead of 2 s | The test is new, and its first version was wrong: the collector can commit while the standby dies, and the command must then fail. A failure for heartbeats alone is still refused, and the last SCN is always checked. A run with such a commit cannot detect the bug. The other edits of that commit only reformat |
| `test_backup_does_not_take_equal_damage_on_two_sites_for_a_value` | A second case without instances | The old case is equal. The new one accepts "commits may be missing" without evidence of an unprotected commit, but requires the restored value |
| `test_known_difference`, and 12 cases of `test_open_difference` | Removed | Their bugs are fixed, or narrowed to a new case, and tests that must pass cover the fixes. The removed `copy_data` served only a removed case |
| `RoleRulesTest` | Repeats each complete plan with only the consulted sites | Stricter |
| `CheckpointReaderTest`, `RoutePlannerTest`, `ConflictingPayments`, `test_stored_database_opens...` | New parameters and return types; an extracted function | Equal. The planner's old tests now have an applier, whose instance counts more only under a busy load |
| `MemoryStorage`, `FaultInjector`, the pause points | Handle `WritePageLines` as `WritePages` | Equal: the completed pages pass the same checks, and the same steps trigger faults. No checker, seed count or limit of the simulator changed |
| `test_reload_and_stop`, `JdbcChecks`, `unsupported.sql`, five SQL scripts | More cases | Stricter |

**Stored formats.** `encodings-7.txt` gains `WritePageLines`, which stays inside a site, and a `bool` at each of the 12 places where a `TableRecord` has a `StoredExpression`. That is the last field of an aggregate with its own size. The record codec omits it while it is false, and reads its absence as false, so what c8854e96 wrote keeps its bytes. A database and a backup that c8854e96 wrote, with a domain, a check, a generated column, expression indexes, a trigger, functions and a view, opened, verified and restored with the right rows.
Three additions do not show in that file: `FunctionRecord::numbers_outputs`, which is stored in the same way; the epoch under the old etcd key; and the checksum of new backup blocks after a finalization, [which c8854e96 takes for damage](../bugs/previous-release-restores-new-formats.md).

**Expected failures.** All new ones are strict. The Python tests have `strict=True` and their own exception type. `DroppedForkTest` and `SecondEpochBesideAnEmptySiteUsesNoGeneration` assert the bug before they skip. Two older ones in `test_busy_table.py` are not strict.

## Changes after 571d3b9d

A third reviewer, a model that wrote none of the changes, read the differences between 571d3b9d and 03bd0f9a, and the later fixes for `setval`, the send window and planning runs. It built and ran nothing.
Rows marked \* are changes between 5b61de96 and 571d3b9d.

| Test | Change | Verdict |
|---|---|---|
| `FaultyDisk` | Never defers a write to a version file | Fewer faults, with cause: deferred writes were hidden from reads, which no real disk does, and storage deletes these files at a start |
| `.ci/thread-sanitizer-suppressions.txt`\* | Suppresses `ASN1_STRING_cmp`; `.ci/run` also suppresses the workers of libcpp-httplib in process tests | **Weaker.** The first is narrow. The second covers every handler of that server, which only the unit tests still check |
| `SeedFailsBeforeTheEndOfItsCopyOnceItsRedoIsRecycled` | A nearly full disk recycles the redo, instead of the retention limit | As strict, for changed behaviour: the assertions and the 3 s are unchanged, and a new test covers the limit |
| `test_old_snapshot_does_not_restart_a_sequence`, `test_forward_setval_repeats_no_value` | After a `setval`, 40001 is expected instead of the earlier numbering | As strict: the old expectation was the bug |
| `ForcedPromotionAfterSeedsDistrustsTheGenerationsOfANewStore` | This expected failure is replaced by a test of the new rule and a process test | Stricter for the resumed primary. No test follows it with the forced promotion that the old one planned |
| `WriteGrantorTest`, `set_grant_cut`, `OnlyABacklogLengthensTheGroupCommitInterval`\* | A start counts as an extended grant; the cut includes relays; the interval grows half as fast | Equal, for changed behaviour. The expected values are still exact |
| `test_etcd_outage.py`, `test_large_work.py`, `SlowJoinTest`, `IgnoredElectionRequestIsRepeated`, `PaymentOnAPageOfALargeDelete...`, the fixed cases of `test_open_differences.py`, `test_row_locks.py`, `test_pg_dump.py` and `test_previous_release.py` | Tests that must pass replace expected failures | Stricter. The limits of the process tests and simulations are unchanged. The election test has no limit near the 2 s of its expected failure, but needs a term that only a repetition requests |
| `test_busy_table.py`, `test_export_contents.py`, `test_slow_etcd.py`, `test_retention_holds.py`, `LaggingAsynchronousStandby...`, `FixedSeedsKeepThePromises...`, `PrimaryWriterTest` | Strict expected failures, no tolerated dump failure, more cases, 166 seeds, a check of retained pages | Stricter |
| `test_page_damage.py`\*, `test_page_repair.py`\*, `commit_path_test.cc`\*, `write_grant_test.cc`\* | New tests; the first backup stores the outdated page again; extracted functions | Stricter or equal |
| `SimulatedOperator`\*, the simulator's README\*, `IndexWorkload`, the random seeds | More faults, a table with buckets, planning runs | Equal. No check is dropped and no exemption added, but each seed draws other faults |

The manual was compared with the promises of 0.7.0.

| Statement | Change | Verdict |
|---|---|---|
| `guarantees.md`: promotions\*, lost page SCNs, `isolation_timeout` | Stored instead of reached; a link instead of the release; the exception is named | Stricter; equal; equal, because `incidents.md` had that exception |
| `guarantees.md`: restore to a time | Refuses an ambiguous time, and misses some clock errors | **Weaker on this page.** `backup.md` of 0.7.0 had these exceptions, and more errors are detected now |
| `incidents.md`: waiting for a core is no stall | Only while the instance gets some CPU time | **Weaker.** It is a known issue with an expected failure |
| `clients.md`: memory for changes that wait for apply | Up to a quarter of `cache_size`, if that exceeds 1 GiB | **Weaker** above a cache of 4 GiB, where `configuration.md` already had the larger buffer |
| `clients.md`, `sql.md`: results stream | Not a cursor with a session function and no table, nor an operation that buffers rows | **Weaker.** The first is a known issue with an expected failure; `queries.md` already had the second |
| `clients.md`: one round trip runs once; `configuration.md`: `checkpoint_interval` is the longest time between checkpoints; `architecture.md`: each commit has its own SCN | "Once" is dropped; the time is approximate; a pipelined group shares an SCN | **Weaker wording.** Other pages of 0.7.0 already contradicted each |

## Changes after e208b99a

A fourth reviewer, a model that wrote none of the changes, read the differences between e208b99a and 9ac4ea7b. It built nothing, and ran only the test that it restored and the expected failure of a seed's space.

| Test | Change | Verdict |
|---|---|---|
| `test_backup_has_the_last_commit_of_instances_that_were_killed_together` | Any `TimeoutError` of its attempts skips it | Weaker: a primary that did not restart also skipped it. **Restored:** only the timeout of the attempts does, and each waits for the exit of its instances. It failed as expected in 30 of 30 runs |
| `SwitchoverIsCancelledWithoutTheStore`, `SwitchoverThatThePrimaryHasCancelledPromotesNobody` and its mutation, `test_commits_resume_when_an_etcd_outage_begins_in_a_switchover` | Removed, or an expected failure again | **Weaker,** because [the fix was reverted](../bugs/open-etcd-outage-in-switchover.md). The expected failures are strict and keep the limits of 2 s and 8 s. The simulated one covers only the distant target |
| `LongSchemaChangeDelaysNoOtherTableOnAnotherWriter` | An expected failure again | **Weaker,** because [that fix was reverted](../bugs/open-schema-change-stops-other-instances.md) too. It is strict, and checks the serial results before it skips |
| `SuccessorMayBeLostUnlessTheGrantorOrEverySiteHasKeptItsState` | An unreachable site gives false instead of true, in a new test | Exact for changed behaviour, but **narrower:** the cases of a single site and of an unreachable primary are dropped |
| `OutdatedPrimaryDoesNotSupersedeItsLosslessSuccessor`, `ForcedPromotionAfterSeedsDistrustsTheGenerationsOfANewStore` | `NewStoreTest` and `test_new_etcd.py` replace these expected failures | Stricter for the first: they run its whole trigger and forbid the outdated reads too. The second forced a standby, but the new test of sequence values forces the former primary; the simulation forces both |
| `test_old_snapshot_does_not_restart_a_dropped_sequence` | Replaced by a case that requires 40001 | As strict against repeated values, for changed behaviour: the transaction got further values before, and now fails |
| `test_refused_insert_takes_no_sequence_value`, `test_trigger_of_a_referential_action_locks_its_rows`, two cases of `test_open_difference` | Tests that must pass replace these expected failures | Stricter: the old statements remain, with more variants |
| The cases of `test_open_difference` for a cursor `WITH HOLD` and for NULL from an outer join | Narrowed to what is still open | Equal: `cursors.sql` and `domain_values.sql` require the old cases |
| The cases of `test_open_difference` for `MATCH FULL` and for overloads | Tests that must pass replace these expected failures | Stricter |
| `test_user_schema_of_another_session_is_found` | It had to pass, until its fix was reverted | Equal: it is the same strict expected failure as before |
| `test_dumped_definition_keeps_its_meaning[partitioned table]` | It must pass | Stricter. The part of its known issue that remains for partitions has no expected failure |
| `test_inserts_without_returning_commit_beside_a_setval`, `CommitReplacesOnlyUnreadValuesOfARemovedNumbering` | The first becomes an expected failure; in the second, `setval` follows the last insert | **Weaker** than their first versions, which are new in this range: such an insert gets 40001 again, because its result could depend on repeated values. It is a known issue |
| `LateStatusOfTheOwnMemberTooMovesNoLeader`, new in this range | An expected failure, without its case of a late status | **Weaker,** because its fix was reverted. It is strict and a known issue |
| `test_seed_keeps_a_site_on_which_the_segments_of_deleted_values_do_not_fit`, new in this range | Skips unless the seed fills the volume or refuses it, as the reviewer proposed | Stricter for a pass: a seed that only timed out on a slow machine counted as a fix. It ran once, not 30 times, for this review |
| `DroppedForkTest`, `StarvedReceiverDelaysCommitsButRefusesNone`, the simulated `Link` | Cases for an ended epoch; completion times instead of their count; a delay for new connections, 0 by default | Stricter; equal; equal |
| `test_dump_of_a_large_transaction_does_not_hold_its_decoded_rows`, `connect_after_upgrade`, `CreditControllerTest`, `ClockEvidenceTest`, `PreparedDeleteTest`, the `QueryExecutor` of the writer tests | Extracted functions and new parameters | Equal: the defaults are the old values |
| `StatusSummaryTest`, `LossOfTheDirectRoute...`, the storage fuzzer | A stored record; messages are coded with their version | Equal |
| `test_trigger_of_a_copy_locks_its_rows`, `test_functions_keep_their_meaning_or_fail`, five SQL scripts | More cases | Stricter |

| Statement | Change | Verdict |
|---|---|---|
| `operations.md`: a switchover without etcd; `sql.md`: writes beside a long schema change | They wait again | **Weaker,** with the reverted fixes. Both are known issues |
| `incidents.md`: a new etcd cluster | Unless a primary is serving, it needs every site or a forced promotion | **Less available,** as the cost of a fix for outdated reads |
| `schema.md`: `nextval` after a `DROP SEQUENCE`, `setval` beside a locking clause; `clients.md`: a `SKIP LOCKED` claim whose subquery has changed; `sql.md`: computed values above 32 MiB | 40001, 0A000, 40001 and 53200 | **New errors,** as the cost of fixes for repeated values, wrong writes and unbounded memory |
| `schema.md`: `"$user"` | It finds every schema of a role, but roles whose path has it share no plans | Stricter, at the cost of more plans. [Reverted later](../bugs/user-schema-held-cursors-and-dumped-checks.md), with its tests |
| `backup.md`: unchecked pages; `clients.md` and `triggers.md`: locks in triggers; `stored-functions.md`: domains of record fields | An exit status of 1; fewer exceptions | Stricter |

**Expected failures.** Each test that `known-issues.md` names exists and is strict, and each expected failure has a row.
Those that need `REDOGUARD_PREVIOUS_BINARY` or `REDOGUARD_DEVELOPMENT_BINARY` are skipped in CI. `test_decoder_needs_less_memory_than_a_large_transaction` measures `redo dump`, not the storage process that its row names.

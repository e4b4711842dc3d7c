# Review of the tests that 0.8.0 changed

A reviewer, a model that wrote none of these changes, read the differences of the existing tests, fixtures and simulator between 5b61de96 and 7d3a5b0f, and read the new tests for races.
The verdicts come from reading. Nothing was built or run. The new SQL scripts were only searched for shared objects, catalog queries and sequences.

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

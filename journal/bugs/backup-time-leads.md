# Five leads about backups

A model reproduced each with a unit test on the unchanged code.

| Lead | Result | Fix | Test |
|---|---|---|---|
| `find_cancelling_step` pairs an outage with a clock step | **Wrong SCN** in both directions, by up to 18 commits in the test, when the target lay in an outage of about the size of a nearby step | A jump is cancelled only if no unpaired jump could take its place | `OutageOfTheSizeOfAStepNeverGivesAWrongScn` |
| `redo dump --backup --from-time` skips a series | **Omitted commits.** It also skipped the redo before a base backup of the same series, which the lead did not name | It finds the first frame with that time | `DumpDoesNot...FromABackwardStep` |
| A read-only copy without `lock` | Refused | A reader continues without the lock | `ReaderNeedsNoLockFileInAReadOnlyDirectory` |
| The dump has no fallback | Refused | It takes the nearest base backup whose files are complete and whose table definitions are intact | `DumpUsesAnEarlierBaseBackupIfTheNearestIsDamaged` |
| `select_source` drops a stopped site | It never read the only intact pages | That site stays a candidate while pages are copied, if another can continue the redo | `StoppedSiteSuppliesThePagesThatTheOthersCannotRead` |

That fix of `select_source` was incomplete, as the next full run showed: the base backup had the checkpoint of a damaged site, which the stopped site never reaches.
It now starts again at that site's checkpoint once every other source has failed at corrupt data (`test_backup_copies_no_outdated_page_from_a_site_without_an_applier[6]`).

The lead expected only needless refusals from the first. Those remain and are right: with one backward step and two jumps, the redo cannot show which jump was the outage.
An enumeration of the orders of step, correction and outage found the wrong answers.

**Finding the first frame.** The catalog has only the times of the ends of files, which a step inside a file defeats. Reading all redo, as `restore --to-time` does, would make the first step of
the recovery runbook take an hour at 3 TB. A file that the backup machine wrote before the time cannot hold a later frame, so the dump reads from the first file after it, usually one per thread.
If that machine's clock was behind too, the catalog's times decide as before.

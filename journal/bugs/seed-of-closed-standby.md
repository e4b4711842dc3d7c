# A seed skipped the export of a commit that the primary had lost

**Found by** the disk tester, a model: a standby had recorded that the primary changed an outdated page, and then missed an epoch. `seed --discard-data` said that it dropped nothing, and erased the row.

**Cause.** That record counted only for an open standby of the current epoch.

**Fix.** It also counts for a closed site in any epoch, so the seed exports all retained redo. A rewind, which could overwrite that page, is refused; that case has no test.

**Test.** `test_seed_of_a_closed_standby_exports_the_commit_that_the_primary_lost`.

**Cost.** Such a site needs a seed instead of a rewind.

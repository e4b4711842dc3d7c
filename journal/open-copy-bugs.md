# Open: damaged and outdated pages in repairs and copies

Each test is an expected failure in `tests/faults/test_page_damage.py`. No fix has been built. The last three bugs need an outdated page that storage cannot detect, which the tests create with `discard-page-scns`.

## A seed erases a row that its export lacks

**Trigger.** The primary commits on an outdated page, the standby has recycled the redo of the lost commit, and the operator runs `seed SITE --discard-data`.
The seed writes `FILE.missing` but no `FILE.rows`, and erases the site's copy of the row. The runbook's first step, a copy of the data directory, prevents the loss.

**Found by** a model, while it [added `FILE.rows`](bug-5.15-rows-of-recycled-redo.md).

**Cause.** `export_before_seed` has no cut if it cannot tell where the histories differ, and `redo_export.cc` writes rows only for a cut.

**Next step.** Without a cut, export the rows of each leaf whose page differs from the primary's. Exporting every leaf is simpler, but needs the space of the whole database.

**Test.** `test_seed_exports_the_recycled_row_that_the_primary_lost`.

## A seed copies from a primary with a page SCN mismatch

**Trigger.** The primary's applier has stopped at an outdated index page, and the operator runs `seed c --discard-data`. The seed replaces the intact page of `c`, whose applier then stops at the same record.
The command can exit with 0 before that happens. With an outdated page of a table, the seed is refused, because its check of values reads the table through the applier.

**Found by** a tester, a model, by reading.

**Cause.** `check_source` ignores the damage in the source's status, and storage serves the page as valid.

**Next step.** Let `refresh_source`, which runs before the target is reset, fail on `kPageMismatchDamage`. The source check of `rejoin` should share that.

**Test.** `test_seed_keeps_its_target_if_the_primary_has_a_page_mismatch`.

## A backup copies an outdated page from a site without an applier

**Trigger.** A site has an outdated page and no applier, and each other site ranks lower as a source, for example because of unrelated damage. `backup` exits with 0, and `restore` fails with a page SCN mismatch.

**Found by** the copy tester, a model. The case with intact page SCNs is [fixed](bug-copy-of-page-above-checkpoint.md).

**Cause.** A backup relies on the source's applier to compare pages with the redo. `select_source` prefers a site with an applier, but does not require one.

**Next step.** Before a base backup becomes restorable, compare each page's SCN with the previous SCN in its next archived change, and read a page that differs from another site. `backup --verify` should make the same comparison.

**Test.** `test_backup_copies_no_outdated_page_from_a_site_without_an_applier`.

## DROP TABLE fails on a damaged allocation page

**Trigger.** An allocation page of the table or of one of its indexes is damaged on every site. DROP TABLE gets XX001, so the manual's advice to drop the table fails, and only a restore removes the damage.

**Found by** a tester, a model, on a cluster of one site.

**Cause.** `release_extents` reads those pages, because only they list the extents of the tree.

**Next step.** Let a drop format a damaged allocation page and leak the extents that it listed. That needs a read that returns the damage instead of aborting the transaction.

**Test.** `test_drop_table_succeeds_with_a_damaged_allocation_page`.

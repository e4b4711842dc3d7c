# Open: damaged and outdated pages in repairs and copies

Each test is an expected failure in `tests/faults/test_page_damage.py`. No fix has been built. The first needs an outdated page that storage cannot detect, which its test creates with `discard-page-scns`.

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

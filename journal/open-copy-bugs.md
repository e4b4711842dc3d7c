# Open: damaged and outdated pages in repairs and copies

Each test is an expected failure in `tests/faults/test_page_damage.py`. No fix has been built.

## DROP TABLE fails on a damaged allocation page

**Trigger.** An allocation page of the table or of one of its indexes is damaged on every site. DROP TABLE gets XX001, so the manual's advice to drop the table fails, and only a restore removes the damage.

**Found by** a tester, a model, on a cluster of one site.

**Cause.** `release_extents` reads those pages, because only they list the extents of the tree.

**Next step.** Let a drop format a damaged allocation page and leak the extents that it listed. That needs a read that returns the damage instead of aborting the transaction.

**Test.** `test_drop_table_succeeds_with_a_damaged_allocation_page`.

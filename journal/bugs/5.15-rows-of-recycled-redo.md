# A seed erased commits whose redo was recycled

**Found by** a review of the documented limits, by a model. The export named the missing range, and `seed --discard-data` then erased the data files, which held the only effects of those commits.
By reading, `rejoin` did the same for a large transaction whose first parts were recycled.

**Cause.** An export read only redo. The [first fix](5.15-limits-of-an-export.md) concluded that nothing more could be done.

**Fix.** If redo is missing, the export recovers the site's pages in memory and writes the rows of every leaf that changed after the cut to `FILE.rows`, between the unchanged keys around them, which shows deletions too.
If it cannot, the command fails and removes nothing.

**Test.** `test_seed_exports_the_rows_of_commits_whose_redo_is_recycled` rebuilds the old table from the new primary's rows and that file. `test_seed_keeps_a_site_whose_changed_rows_are_unreadable` covers the failure.

**Cost.** In that case the command reads and decodes all rows of the site, reads changed large values one at a time, and holds the page changes after the checkpoint in memory. Only small databases were run.

**What remains.** The file has final rows, not transactions, and includes unchanged neighbours. A seed without a cut [exports all rows](seed-without-cut-exports-no-rows.md).
An export still fails while an unreachable site may hold a damaged value: continuing would erase the only row that references it.

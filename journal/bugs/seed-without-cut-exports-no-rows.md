# A seed erased a row that its export lacked

**Found by** a model, while it [added `FILE.rows`](5.15-rows-of-recycled-redo.md).

**Symptom.** After `discard-page-scns`, the primary committed on an outdated page. The standby had recycled the redo of the lost commit, and `seed --discard-data` erased its row without exporting it.

**Cause.** A seed that cannot tell where the histories differ has no cut, and rows were exported only after a cut.

**Fix.** Without a cut, `FILE.rows` has all rows.

**Test.** `test_seed_exports_the_recycled_row_that_the_primary_lost` fails without it.

**Cost.** That export is as large as the database. Comparing each leaf with the primary's would make it smaller, and was not built.

# `FILE.rows` lacked readable rows

| Found by | Symptom and cause | Fix | Test |
|---|---|---|---|
| The upgrade tester, a model | Under load, the seeds after a commit on an outdated page failed with `damaged page`. The export applied the mismatching record to the intact page | The page is exported as it was before that record | `ExportsTheRowsOfAPageWhoseOutdatedVersionThePrimaryChanged` |
| The same | `FILE.rows.incomplete` ended at the first damaged page, because one handler covered all tables | An `unreadable` line replaces the node or row, and the export continues | `test_incomplete_rows_file_has_the_rows_after_a_damaged_page` |
| A tester, a model, by reading | Tables that renames in recycled redo had swapped had no ranges, because no leaf had changed | An altered table is exported whole unless the primary has it under that name | `test_rows_file_has_the_tables_that_recycled_redo_has_swapped` |

**Cost.** An altered table that the primary has since dropped, truncated or renamed is exported whole too. If the primary has split the outdated page, rows can appear twice.

**What remains.** The leaves below a damaged inner node, and the tables of a damaged catalog page, are not searched for. The command then fails and removes nothing.

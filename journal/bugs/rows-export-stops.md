# `FILE.rows` lacked readable rows

| Found by | Symptom and cause | Fix | Test |
|---|---|---|---|
| The upgrade tester, a model | Under load, the seeds after a commit on an outdated page failed with `damaged page`. The export applied the mismatching record to the intact page | The page is exported as it was before that record | `ExportsTheRowsOfAPageWhoseOutdatedVersionThePrimaryChanged` |
| The same | `FILE.rows.incomplete` ended at the first damaged page, because one handler covered all tables | An `unreadable` line replaces the node or row, and the export continues | `test_incomplete_rows_file_has_the_rows_after_a_damaged_page` |
| The disk tester, a model | The first fix lost a row: if the mismatching record unlinked the leaf, the export succeeded without it. After a split, keys appeared twice | Such a leaf replaces all rows in its fences, linked or not. An unlinked inner node fails the export | `ExportsALeafWhoseOutdatedVersionThePrimaryUnlinked` |
| A tester, a model, by reading | Tables that renames in recycled redo had swapped had no ranges, because no leaf had changed | An altered table is exported whole unless the primary has it under that name | `test_rows_file_has_the_tables_that_recycled_redo_has_swapped` |

**Cost.** An altered table that the primary has since dropped, truncated or renamed is exported whole too.

**What remains.** The leaves below a damaged inner node, and the tables of a damaged catalog page, are not searched for. The command then fails and removes nothing.

# An export had rows without table, key and values

**Found by** the operations, histories and backup testers, all models: after a CREATE TABLE or TRUNCATE near the tail, `rejoin` exported hexadecimal rows, exited with 0 and erased
their large values. `redo dump` printed the same, also from a backup.

**Cause.** Definitions came from the catalog in the data files. Its pages have different ages, so the walk ended at a split leaf, and it lacks a table that was dropped later.

**Fix.** The redo up to `page_scn_limit` is applied to the catalog's pages first, and each schema change logs the definition that it replaces. For a damaged catalog or
redo of an earlier release, the export asks the other sites. If a row still cannot be decoded, it fails.

**Test.** `test_export_contents.py`, `RecoversACatalogWhosePagesHaveDifferentAges` and `FailsIfADroppedRowHasNoDefinition`.

**Cost.** A new annotation entry, and at least one more pass over the redo in an export.

Asking only the new primary was the first plan. It fails for a table that both histories have truncated, such as a daily staging table.
A void row stays hexadecimal if the site never received its CREATE TABLE.

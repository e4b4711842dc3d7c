# Exports and dumps omitted schema changes

**Found by** a model's independent test of 0.7.0.

| Symptom | Cause | Fix |
|---|---|---|
| An online change had no text and no user, and `VALIDATE CONSTRAINT`, `DISABLE TRIGGER` or `ON DELETE CASCADE` appeared nowhere | A change was printed only if its description differed, and that lacked most fields | The encoded definitions are compared, and the description is complete. The last step logs the text, and each step the user |
| `TRUNCATE ... RESTART IDENTITY` did not show its sequence | Objects other than tables appeared only through the text of their statement, and this path logged none | The tree layer logs the old and new value of each such catalog row, and the reader prints them as `objects`. `TRUNCATE` logs its text |
| After recycling, `seed --discard-data` erased revocations, functions and partition bounds | `FILE.rows` walked only tables | It lists every object of the catalog |
| The recipe for a dropped table took a type change for the mistake, and lost the payments between them | A rewrite drops a tree too | Such a `drop` has a `cause`, before its `table`, so the recipe's search skips it |

Reading found two more omissions. A large definition that was rewritten and altered again in one transaction counted as a new table, and a catalog row that could not be decoded was skipped with a warning. It now fails the export.

The [earlier fix](export-omits-catalog-objects.md) chose statement texts because a decoder per kind could miss the next kind. But each path to the catalog could miss the text, and four did. A kind that the reader does not know is now printed as bytes.

| Option for the old value of a row | Why not |
|---|---|
| Derive it from the page changes | A dump has no earlier version of the page |
| A new annotation operation, or an ordinary row change | 0.7.0 refuses the first and takes the second for a table, so a rolling upgrade could not export |
| **Entries of the relocation operation without a key** | Chosen: 0.7.0 skips them, so they need no cluster version |

**Cost.** A catalog row is logged up to twice more. The reservation of a sequence grows by about 120 bytes; a payment is unchanged.

**Tests.** `test_export_applied_to_the_cut_state_gives_the_state_of_the_old_primary` compares `pg_dump` of the old primary with that of the promoted site after a replay of 20 lost statements.
`test_seed_exports_the_rows_of_commits_whose_redo_is_recycled` and `test_dump_describes_changes_of_a_definition` cover the other two.

**A gap of this fix.** A model's test found that `objects` printed the value at which a sequence began as its `last_value`, so a replay from it would repeat keys. The changed row does not hold the position. The fields are now
`initial_value` and `initial_value_used`, and only `FILE.rows` has `last_value`. The test is `ChangeOfASequenceDoesNotReportItsInitialValueAsItsPosition`.

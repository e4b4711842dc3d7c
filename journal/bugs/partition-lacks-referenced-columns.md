# A foreign key to the own partitioned table was not enforced

| | |
|---|---|
| Found by | A model's independent test of 0.7.0; the variants with a key of one partition while fixing it |
| Symptom | After `ADD FOREIGN KEY` from a partitioned table, or one of its partitions, to that table, referenced rows were deleted without a check or an action |
| Cause | The partition's copy of the referenced columns was computed before the change had made its parent referenced, and overwrote the updated one |
| Fix | `replace_table_record` takes the copy from the stored parent. Decoding repairs a partition that 0.7.0 has stored without it. Orphans from that time remain |
| Test | `tests/sql/scripts/foreign_key_changes.sql`, `CatalogTest.PartitionThatReferencesItsParentGetsTheReferencedColumns` |
| Cost | A change of a partition reads its parent's row once more |

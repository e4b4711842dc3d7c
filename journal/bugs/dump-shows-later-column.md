# A dump showed a column that was added later

**Found by** a model's independent test of 0.7.0. Once the redo of `CREATE TABLE` was recycled, a later `ADD COLUMN fee DEFAULT 7` put `"fee":"7"` into earlier transactions.

**Cause.** A dump began with the stored definitions, which are the newest. Only exports took the old ones from the redo.

**Fix.** A dump does the same. It reads the redo before the checkpoint for that only if the stored guard page shows a schema change after its first SCN.

**Cost.** One more pass over the redo after the checkpoint, or over all retained redo in that case.

**Test.** `test_dump_shows_no_column_that_was_added_after_a_row`.

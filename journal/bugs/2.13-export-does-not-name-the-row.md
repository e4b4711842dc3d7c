# An export did not identify a changed row

**Found by** the operations and leads testers, both models: deletes from a table without a key were all `"key":{}`, and the deleted key 1.50 was printed as 1.5.

**Cause.** The annotation of a delete had only the tree's key, which is hidden or normalized.

**Fix.** These changes also log the old row. The output has `row_id` and `old_values` for a table without a key, and otherwise the exact key.

**Test.** `test_dump_names_the_row_that_a_change_replaces`.

**Cost.** More redo, by the size of the row without its large values, for UPDATE and DELETE in a table without a key, and for DELETE with a `numeric`, `interval` or unbounded `bpchar` key.

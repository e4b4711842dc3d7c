# A forward `setval` repeats values

**Found by** a model that checked the manual. The guarantees allow a repetition only after a sequence is set back, but the page on sequences allowed an overlap after any `setval`.

**How it shows.** Session A begins a transaction and reads a table. Session B runs `setval('s', 5000)`, and gets 5001 to 5010 from `nextval`. A then calls `nextval` 6,000 times,
gets 2 to 6001, and commits. If A inserts those values with `RETURNING`, it gets 40001 instead.

**Cause.** `setval` starts a new numbering. A transaction with an older snapshot keeps reserving blocks in the earlier one, which has no upper bound.

**Fix.** None was attempted. The earlier numbering could refuse further blocks once it is replaced, so that the transaction takes the new one or gets 40001.

**Test.** `test_forward_setval_repeats_no_value` in `tests/sql/test_open_differences.py` is expected to fail.

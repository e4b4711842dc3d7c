# `FOR UPDATE` in a trigger of `COPY` locked only at `COMMIT`

**Found by** a model, while it fixed the locks of other writes. Inside a block, another transaction could change the row until then.

**Cause.** The trial run that finds a statement's locks came before its data had arrived, so `COPY` had none.

**Fix.** A `COPY` whose triggers lock or write first receives all data, and then has the trial like an `INSERT`.

**Cost.** Such a `COPY` inside a block runs once more, and reports an error of its rows only after the last one has arrived. Not timed.

The triggers of referential actions got [their trial later](row-domains-trigger-locks-and-held-cursors.md).

**Test.** `test_trigger_of_a_copy_locks_its_rows`.

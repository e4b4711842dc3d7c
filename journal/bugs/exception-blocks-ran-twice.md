# A block with EXCEPTION ran twice

**Found by** a model's independent tests of 0.7.0.

| Trigger | Effect |
|---|---|
| Nested calls of functions with a handler | 2^depth executions; a chain of 30 accounts did not end |
| A view whose function was replaced by one that writes | The failed block's writes committed |
| A sequence value or a random value as a key | Only the second run failed, and bypassed the handler |
| A runaway `INSERT` in such a block | No limit counted the trial's pages; the instance grew past 7 GiB |

**Cause.** A run could not undo writes. So a block whose text looked like a write ran on a throwaway overlay, and again for real.

**Fix.** `Subtransaction` keeps copies of the changed pages, a bit for each written byte, the annotation and the deferred actions, and passes them to its run when the
block succeeds. It starts at the first statement whose *plan* may write. It is sliced if its run is, so a large block still takes spare extents and stores parts, and its memory counts in the run.

- The deferred value counters of a sliced run were found through a thread-local pointer and the address of the run. A second subtransaction at the same address would have added to the
  first one's counters, which its rollback does not undo. They are now part of the sliced state.
- Pages that were only formatted are passed on first. If one is missing, the rest is dropped, so the incomplete run continues on valid trees.
- A first version let a large block end as an incomplete run: a sliced run stops waiting for single pages when it has requested many for the few that it has locked, and the overlay's pages did not count.

**Rejected by reading.** Writing through with an undo log: `format_page` does not read a page, so a block that truncates a table and reuses its extents could not be undone, and failed blocks would produce redo.
Finding the changes by comparing pages: an annotation can point to written bytes that equal the previous ones.

**Cost.** CPU time of the writer for a function with one insert and two updates; three runs each on a busy machine, with memory-backed storage:

| µs per call | 0.7.0 | Now |
|---|---|---|
| With a handler, one transaction per call | 37.0; 38.2; 40.9 | 31.4; 34.1; 36.9 |
| Without one | 24.7; 25.2; 31.3 | 25.9; 28.1; 28.7 |
| With a handler, in a loop of 50,000 | 24.6; 26.3; 27.8 | 19.7; 19.7; 19.8 |
| Without one | 14.0; 14.2; 15.5 | 14.2; 14.2; 14.3 |

A changed page takes 9 KiB more until its block ends.

**Tests.** `tests/sql/scripts/exception_blocks.sql`; `TreePropertyTest.MatchesOrderedMapInSubtransactions`; `ValueUsageTest.SlicedRunCountsOnlyCommittedSubtransactions`.

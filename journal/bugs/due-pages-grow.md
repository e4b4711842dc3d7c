# The applier's lists of due pages grew without a bound

**Found by** a model, by reading; it was not seen in a run.

**Cause.** `PageWriter` drains `due_page_ids_` and `due_groups_` only when the oldest dirty pages are not due. While writes are behind, they always are.

**Fix.** Each list keeps at most as many entries as the cache has pages. A page whose entry is dropped is written at the end of its period.

**Test.** `DueEntriesThatAreNotDrainedStayWithinTheCacheCapacity`.

# Apply skipped a change, and the page became readable again

**Found by** the storage and operations testers, both models. A page read wrongly while an UPDATE of it was applied. Later the disk or the double-write file returned
the old version intact, and the site served it, also as the primary.

**Cause.** Only the applier's memory knew of the skip, and the checkpoint passed it.

**Fix.** The applier reports the first skipped change of a page, and holds back the checkpoint, the handoff log and its page writes until storage has answered. Storage
marks the page in the page SCN index, which is flushed before each checkpoint. A marked page reads as invalid until it is written.

**Rejected.** Storing the skipped SCN as an ordinary entry. After a restart, an entry above the checkpoint matches any page, so a second skipped change would hide the first.

**Tests.** `SkippedChangeTest` and `KnownDamageTest.PageWithASkippedChangeStaysInvalidUntilItIsWritten`.

**Cost.** One new request, and a flag bit in the page SCN files. One bad read during a change now always needs a seed of that site.

# `rejoin` erased kept redo whose only other copy was damaged

**Found by** the storage tester, a model: one flipped bit on the promoted site was not repaired from the deposed sites, and their rejoins erased the intact copies.

**Cause.** A rewind restarts the streams at an earlier checkpoint, and assumed that the primary could send that redo again. Storage rewrote damaged bytes only from a site of its own epoch.

**Fix.** Storage repairs from any site whose frame checksum chain equals its own at or after the damage. A rewind has the primary verify the redo and the pages that it needs
before its first change, and the redo again just before the erasure.

**Test.** `test_rejoin_repairs_the_kept_redo_of_the_primary_first`, `test_rejoin_keeps_a_page_that_is_damaged_on_the_primary` and `RewritesTheCommonHistoryFromASiteOfAnotherEpoch`.

**Cost.** The primary reads the redo since the cut once more. There is a new request, `VerifyFrames`.

It is not enough that a fetched frame continues the local chain, because the first dropped frame does that too.

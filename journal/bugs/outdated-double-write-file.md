# An outdated double-write file replaced an intact page

**Found by** the disk tester, a model. The disk lost one write of `double-write`. After a restart, a current page had its previous version and got XX001. If the lost write was the one
with which a seed clears the file, the site served a dropped commit and reported no damage.

**Cause.** Recovery applied every copy without looking at the stored page.

**Fix.** A valid page is kept, unless its recorded SCN is that of the copy and shows that the write in place was lost. The redo repeats a write that had not begun.
Keeping every valid page would be simpler, but would end the repair of a lost write in the last batch.

**Tests.** `OutdatedDoubleWriteFileKeepsANewerPage` and `DoubleWriteFileFromBeforeASeedRestoresNoPage` fail without it.

**Cost.** A start reads the pages of one batch twice.

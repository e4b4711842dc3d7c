# The first read during the apply of a bulk UPDATE got 72000

**Found by** the history tester, a model, without any fault, on a standby that had had no read for 2 s.

**Cause.** Without readers, the write of an uncached page that redo had formatted overwrote its predecessor unread. But a first reader starts at the commit point, which is below all batches that are still being applied.

**Fix.** Such a write reads the predecessor unless the format is published and the site has no reader. The workers learn both from one atomic SCN, so a new reader cannot fall between the two conditions.
The commit point that is held before a large record also counts as a reader.

**Test.** `FirstReaderKeepsThePredecessorsOfUnpublishedFormats`, with one large record and with small ones.

**Failed attempt.** Reading alone added a read for nearly every appended page in two tests. A write that is not urgent now waits for the publication instead.

**Cost.** A large record is applied as if the site had readers. This was not timed.

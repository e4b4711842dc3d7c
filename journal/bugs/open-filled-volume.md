# Open: another program fills the storage volume

**Effect.** Admission checks the free space but reserves none. If another program then takes all of it, [an admitted frame](3.12-large-commit-fills-disk.md) blocks its stream, or
[unwritten new pages](3.13-no-space-returns.md) stop the checkpoint, until space is added. That needs more than the 32 MiB of the reserve file plus the redo that the site can recycle.

**Measured.** Twice, the primary's XFS volume was filled during COPY transactions of 1 MB. The pages took 13 MiB of the reserve file, 225 MiB were free again after 3 s, and the checkpoint kept advancing.
Commits got 57P03 and resumed when the filler was removed; all acknowledged rows were present and `verify` passed. One very large transaction and a standby with a backlog were not run.

**Designs, none built.**

| Design | Why it was rejected |
|---|---|
| A larger reserve file | It only moves the limit, and every site pays for it |
| Grow the reserve file with the redo after the checkpoint | Records are compressed and a format takes few bytes, so their size does not bound the pages. It puts an allocation into the append |
| Reserve the frame and the new pages on both sites at admission | It is complete for those two sites, but needs a new protocol, with a round trip and a release after crashes and evictions |

**Test.** `PagesOfAcceptedRedoAreWrittenAfterAnotherProgramFillsTheDisk` is an expected failure.

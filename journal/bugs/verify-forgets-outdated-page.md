# An outdated page that `verify` had found was not recorded

**Found by** the disk tester, a model: `verify` named the page, `seed b` exited with 0 and copied nothing, and after a takeover `b` served the old row.

**Cause.** Storage took the page for valid, `verify` only printed its finding, and a seed replaces only a site that reports damage.

**Fix.** `verify` sends `RecordSkippedChanges` for each page that is older than another site's, or older on disk than in the site's cache. The page then reads as damaged, also for a backup and after a restart.
A seed that copies nothing says so.

The first version had a bug of its own, which the copy tester, a model, found: a `verify` that ran across a forced promotion marked intact pages of the new primary. It now records a page only if all
sites were open in one epoch, each with the same applier, before and after the comparison.

**Test.** `RecordsAnOutdatedPageAsDamageOfItsSite` and `RecordsNoDamageIfASiteIsDeposedDuringTheComparison`.

**Cost.** `verify` is no longer read-only. The site [discards its caches](verify-leaves-outdated-page-cached.md). Pages with equal SCNs and different content are still only printed, because nothing shows which is right.

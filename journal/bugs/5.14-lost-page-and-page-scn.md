# The primary committed on an old page whose page SCN was lost too

**Found by** the author of the page SCN index, a model. The disk dropped a flushed page write and both copies of its log record, and storage restarted. The primary served the old
page and committed on it, and the runbook then erased the intact standbys.

**Cause.** A missing entry looked like a page that was never written, which matches any version. The same held for a damaged or outdated sector of the table, and for the entries
that every crash drops.

**Fix.** The control record, and with it the checkpoint, holds a checksum of the log. The log's generation bounds the age of a new manifest, which bounds the age of each sector of the table.
So either the checkpoint is as old as the index and recovery repeats the change, or the loss is seen. A lost sector makes its 63 pages damaged. A lost log record makes all pages damaged, and storage
then writes none, so the copy stays as it was. `seed` refuses such a source, and the runbook switches over to the intact standby. Recovery also records the SCNs of the pages that it finds already written.

**Tests.** `test_primary_serves_no_old_page_after_losing_its_page_scn` and `test_lost_page_write`. `NoOldPageIsValidAfterAnyLossOfIndexWrites` returns each subset of the six index files to each of ten earlier states.

**Cost.** The loss of two adjacent log blocks now takes a site's pages out of service even if no page write was lost, and a primary needs a manual switchover. If that site is the last copy, the operator
accepts its pages with the file `discard-page-scns`. The table is stored twice, so that one flipped bit damages no page, and a merge writes every used block of a changed range. The control record has version 4.
A standby in that state recycles no redo until its seed.
Losses from before the upgrade stay undetected.

**A regression.** The first version refused the applier's page writes. The copy tester, a model, showed that a synchronous standby then stopped the commits of an intact primary once its cache was full. Storage now discards those writes and keeps its
checkpoint; see `IncompleteIndexFreezesThePagesUntilTheOperatorDiscardsIt`.

**Rejected.**

| Design | Why |
|---|---|
| Compare each unverified page with another site's | That site may be unreachable, in another epoch, or have another version stored. A seed gives the same result |
| End the process, so that the standby takes over by itself | The site's redo would be unavailable for repairs and comparisons, and `status` could not name the cause |
| Reply only after the standby has compared each change with its page | Every commit would wait for the standby's cold page reads, and reads on the primary would still be wrong |

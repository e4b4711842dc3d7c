# Open simulator failures

Five seeds of the [large runs](simulation-runs.md) fail at `dda517d`. The causes below come from their traces and from reading the code.
No proposed fix was built or tested. None of the five reports a lost commit or a wrong read, but four end before the history is checked.

| Seed | Failure | Defect in | Evidence |
|---|---|---|---|
| 41410686 | False report of a lost page write | The product | Inferred; the log's content was not inspected |
| 42121572, 42621095 | False report of accepted commits | The product | The status traces match the code |
| 41321226 | No progress: commits stay blocked | The product | The deadlock is traced; the page's history is inferred |
| 42820664 | No progress: a forced failover is refused | The checker, after a probably needless seed | The refusal is traced; the page's history is inferred |

## 41410686: a damaged page SCN log forgets a deletion

Site a deletes unused pages at 3.602 s (SCN 3416). At 3.748 s a bit flips at offset 8242 of `page-scn-log-0`, and storage restarts.
At 7.639 s page 2048 reads as zero while the index expects SCN 2722.

`PageScnLog::read_file` treats the damaged record as the end of the file and keeps the records before it. That prefix probably has the
page's write, but lacks the entry with SCN 0 that `PageStore::forget_deleted_scns` logged before the deletion. An outdated entry is a
valid lower bound for a rewritten page, but not for a deleted one. The rejoin is incidental. The cost is a needless seed.

**Proposed fix.** In `src/cluster/storage/page_scn_log.cc`, `read_file` reports whether a file ends at an invalid record. In that case,
`PageScnIndex::recover_index` and `PageStore::recover_pages` durably reset the entries of pages that are holes, also in the table.
Looking for later valid records is not enough, because the damaged record may be the last one. The price is that a lost first write of
a page goes undetected after such a recovery. Test: write, delete, damage each record in turn, restart and read.

## 42121572 and 42621095: the status treats stalled apply as pacing

The primary's only instance has a stalled apply loop, which causes an automatic failover (at 17.33 s and 12.03 s). The new synchronous
standby has a stalled apply loop too: it is the old primary in the first seed, and has its own fault in the second. The apply credit
runs out and commits stop. The status has no refusal until 19.07 s and 13.80 s, although it already says that every instance of the
standby has stalled.

`PrimaryLog::get_status` in `src/cluster/log/primary_log.cc` hides an exhausted credit until either the pause or the standby's
`apply_stall_time` reaches `outage_timeout` (1.5 s). In the traces that time counts from the new epoch, not from the start of the stall.

**Proposed fix.** `WriterStatus` also carries the hidden pacing reason. `describe_commits` in `src/cluster/operator/status_summary.cc`
uses it as the refusal when every instance of the synchronous standby reports a stalled loop. A status taken before the credit runs
out would still say that commits are accepted, truthfully. `FaultInjector::check_reported_readiness` should therefore count
`kSettlingTime` from the last epoch change: here the failover came only 0.3 to 0.4 s before that time ended. Cover the product's fix with a
scripted test, since the checker's change alone would hide it.

## 41321226: a torn page on the primary blocks the seed that would allow its repair

All three sites return with old disks and lose their unsynced writes. Site c reopens as the primary under maximum protection. Its
synchronous standby a needs recycled redo, so the operator seeds it. Every attempt fails on a checksum mismatch of page 449 on site c.
No fault flipped a bit or dropped a page write. Site c's applier sends no `WritePages` from 6.098 s until the run ends at 49 s.

The probable cycle is this. Page 449 was written with `may_tear` and tore. Recovery formatted it again in the cache, but a primary
writes no page above the protected SCN (`ApplySession::update_write_limit`, `PageWriter::send_covered_writes`). That SCN needs the
standby, the standby needs the seed, and `transfer_pages` needs an intact stored page. This is the most serious of the five, because
commits stay blocked and the advised command never succeeds.

**Proposed fix.** When a stored page stays invalid, `transfer_pages` in `src/cluster/operator/page_transfer.cc` reads it from the
source's applier with `GetPagesAsOf` and seals it. The target's `page_scn_limit` must cover that version. The transfer fails only if the
applier also reports corruption. Do not relax the write limit, which makes lossless promotions need no rewind. First confirm the cycle
with a scripted test: tear a formatted page, change it in unprotected redo, restart the primary and seed its synchronous standby.

## 42820664: the checker promotes a site whose seed has not finished

`FaultInjector::lose_city` isolates site a, and `miss_epochs` cuts its power. After the restart, its storage reports a checksum mismatch
of page 435, and the status advises a seed, which the operator starts at 8.74 s. The pages are copied, but the isolated site receives no
redo. The other sites are then switched off. The product correctly refuses to promote the inconsistent copy (watermark 4402341530177,
required SCN 4402341561529), while the checker requires success.

**Proposed fix of the checker.** In `src/testing/simulation/stale_state_faults.cc`, `lose_city` keeps the operator from seeding the
survivor until `force_promotion` returns. That keeps the check strict, unlike accepting the refusal.

**Proposed fix of the product.** The advice replaced a copy that was probably recoverable: no fault damaged a page, so page 435 is
presumably a torn `may_tear` write, which the unfinished recovery would have formatted again. `describe_site` in
`src/cluster/operator/status_summary.cc` should set `needs_seed` for a checksum mismatch only once the checkpoint has reached the
`page_scn_limit` with which storage restarted. Storage has to report that condition.

# Large simulator runs

The runs used 8-core virtual machines and `redoguard_simulator --seed FIRST --seeds COUNT --jobs 8`, built with
`-DREDOGUARD_TESTS=ON -DREDOGUARD_MUTATIONS=ON`. [simulator.md](../decisions/simulator.md) has the design and the earlier runs.

| Commit | Seeds | Count | Simulated seconds | Commits | Reads | Failed seeds |
|---|---|---|---|---|---|---|
| `17bc5b0deb42b3bb433e7e7311a26d4683cf8980` | 1000000 to 1019999 | 20,000 | 142,164 | 6,867,010 | 4,105,239 | 0 |
| `bbbd0960f7448e8e7faf329bc3757278e38fa188` | 2000000 to 2029999 | 30,000 | 249,067 | 11,347,214 | 6,798,695 | 0 |
| `80af1094780afd1bc63e54f2766cc89049b28c45` | 3000000 to 3109999 | 110,000 | 913,032 | 42,411,713 | 25,381,611 | 2 |
| `5ce9afb` with the simulator of `765121a` | 6000000 to 6131999 | 132,000 | 1,147,012 | 55,570,387 | 32,968,811 | 5 |
| `7948c7426dbdbd69e71eb6b1b116e31bd082e6e6` | 7000000 to 7103999 | 104,000 | 858,940 | 44,436,411 | 26,322,948 | 1 |

The first run took 0.22 to 0.25 s of CPU time per seed. The third took under 6 minutes on 160 cores. The last two were built without mutations.

## Failures at `80af109`

Both reproduce with `--seed N --trace` at that commit. The diagnoses come from the traces and the code; this run tested no fix.

**Seed 3106908: a standby read returns a page of an old disk.** `inconsistent pages: page does not match its tree: page_id=2133
page_scn=0`. The agent thread of site a's applier instance is stalled for 530 ms while the site's storage service restarts with an
old disk, so the instance does not notice that it lost its membership. `PageLoader` retries `ReadPages`, which has no fencing token,
against the restarted service, and serves the result at SCN 14865. The page was all zero, so the tree's stamp check failed the
read. An older valid version of a leaf would pass that check, which violates promise 2. A token in `ReadPages` would prevent it.

**Seed 3024634: probably a false alarm of the page comparison.** `pages differ: page_id=517 site=c scn=0 is_damaged=false
other_site=a other_scn=0`. An instance of the primary is evicted during the final comparison, which can release a blocked
transaction. If that transaction formats the page, site c reports `is_replaced`. `redoguard verify` skips such a page, but the
simulator's comparison does not. The message omits that flag, so this is not confirmed.

## Mutations

At `bbbd096`, starting from seed 2000000, ten of the 11 mutations failed a seed within 124 seeds. `recompute-cut` failed none
within 25 s on 8 cores, nor within about 45 s at `80af109`; both searches were stopped there. Its own test was not part of
these runs.

## Resolution of the two failures

- Seed 3106908 was a real bug. `ReadPages` now carries the applier's token. With only that change the seed passed, and
  `PageTest.RefusesReadsOfAReplacedApplier` keeps the rule.
- Seed 3024634 was the simulator's: it read the final state while two commits had been waiting for pages for over a second, and they
  finished afterwards. Skipping replaced pages would only have moved the false report to "acknowledged commit lost". It now waits until
  every running instance has answered, which also checks that they do.

## The handoff log

Applier starts had used the handoff log in 2 of 164 cases, because most follow a restart of storage or a new epoch. A new fault stops up to
three successive appliers of a site, each just after it has extended the log. The last two runs read the log 129,953 and 86,234 times.
All 11 mutations are still caught, at `765121a` and at `7948c74`. Three temporary bugs at `7948c74`, searched from seed 8000000:

| Bug | First failure reported |
|---|---|
| Deferred changes are not logged | Seed 8000001, pages differ |
| The log passes unwritten formatted pages | Seed 8000174, no progress |
| The double-write file gets only the first line of each changed range | Within 91 seeds, no progress |

## Failures of the last two runs

None violated a promise; all six were a lack of progress.

| Seeds | Cause | Resolution |
|---|---|---|
| 6066747, 6069888 | Each outdated read of the store restarted the wait for the old write leases, so a restarted primary stayed closed | Such reads are ignored. `OutdatedStoreReadsDoNotProlongTheWaitForLeases` |
| 6038230, 6057754 | A `rejoin` or `seed` measured its lag against a deposed primary whose wall clock had been half an hour ahead | The wait ends when the primary changes. `SeedEndsWhenItsSourceIsDeposed` |
| 7009021 | The simulator asked for 112,656 page digests in one request, beyond the limit | It sends several requests |
| 6064848 | Two standbys caught up in turn, at a steady rate, and the first took 23 of the 40 s allowed | See below. The limit is unchanged |

The first five seeds pass after their fixes, and both regression tests fail without them.

**Seed 6064848** reproduces at `765121a`. Its database has one thread, and the shipping window is per thread: the trace shows one window of
256 KiB per 38 ms, of which 30 ms are the round trip. So a standby's catch-up rate was proportional to the number of instances, although the
load is not. Reading ahead and appending at once could save at most the other 8 ms, so that was not built. Fewer than four threads now share four
windows. With that change on `765121a` the run is identical until the first rejoin starts; the two rejoins then take 5.3 and 4.8 s, and the seed passes.

## Runs for release 0.4.0

These ran on other machines, with all kinds of faults. A numbered build is a commit that was rebased afterwards and is not in the history.
The last three runs were stopped at a deadline, and only their finished groups of seeds are counted.

| Commit | Seeds, with gaps, from | Count | Failed seeds |
|---|---|---|---|
| `ef45c24` with uncommitted simulator changes | 20013000 | 16,000 | 12 |
| `728adeb` | 21130000 | 24,000 | 11 |
| Build 1 | 22130000 | 48,000 | 23 |
| Build 2 with the check of record dependencies | 24130000 | 24,000 | 2 |
| Build 3 | 25130000 | 73,000 | 6 |
| Build 4 | 31300000 | 52,000 | 4 |
| Build 5, whose `src/` equals that of `dda517d` | 41300000 | 92,150 | 7 |

These causes were fixed. Not every seed with the same message was traced; [some were later](../bugs/5.4-untraced-seeds.md).

| Failure | Cause |
|---|---|
| Data loss without consent | The history called an epoch that was restored from a fork a forced promotion |
| Acknowledged commit lost | With three forks, the report of the first disappeared when the third superseded the second |
| Reported lag is too small | An instance that had left its site kept reporting a leased time with its outdated clock |
| All copies erased | An evicted instance saw both standbys ahead of its stream, and the status advised `seed --discard-data` |
| A page of another fork after `rejoin` | A repeated rewind with a later cut left pages that the interrupted one had copied |
| Dropped commit was not exported | A forced promotion cut below the end of an epoch that it held completely. The first fix omitted a necessary rewind |
| XX001 for a dropped table | The error of a snapshot that is too old was reported as corruption |
| No failover under maximum availability | The primary degraded because its own disk hung |
| Takeover above 2 s under maximum availability | The new primary waited 1 s for a standby that was known to be unusable |
| False report of accepted commits | A wait for stalled apply counted as a short pause. This is only partly fixed |
| Every seed fails without load | The redo of a relocation exceeded the retention limit. A pause during each attempt alone began too late |

`TwoOldDisksWaitForTheStorageOfTheThirdSite` failed 4 of 300 seeds, and none once it waited for site c to hold a commit newer than both disks.

### Failures that release 0.4.0 left open

The first seven reproduce at `dda517d`, and all are resolved. A fix of the product usually changes the random draws, so each has a scripted test.

| Seeds | Failure | Cause and resolution |
|---|---|---|
| 41321226 | No seed succeeds, and commits stay blocked | A [torn page](#torn-pages) on the primary |
| 42820664 | No failover with `--sites-off` | The status advised a seed for a torn page of the isolated survivor. That seed could not finish, so the refusal was right. The advice is fixed, and `lose-city` no longer seeds its survivor; it still requires the promotion |
| 41410686 | False report of a lost page write | A damaged record of the page SCN log [forgot a deletion](../decisions/lost-page-writes.md#a-damaged-log-forgot-a-deletion) |
| 42121572, 42621095 | False report of accepted commits | After a failover, stalled apply on the new standby counted as pacing; see [status-reports.md](../decisions/status-reports.md) |
| 41600467 | Snapshot is no prefix | The checker was wrong. After a forced promotion, a commit point had the SCN of a dropped commit, which survived in the fork that won later. Such a read now belongs to the epoch that dropped the commit. That is stricter, because it used to be skipped as part of the reported loss |
| 42321593 | The run exceeded 120 s of CPU time | No hang. With 4 MiB of redo retention and a heavy load, seeds failed for 20 s after each fault, until the load stopped, and each copied a larger database. The operator now follows the advice to lower the load after three failures, with the same 20 s to finish. The run takes 13 s |
| 31610406 | Reported lag is too small | At build 4. Site b showed SCN 57705 at 4.083 s, and at 4.136 s site c reported a time after 4.083 s for SCN 57640. That snapshot had all acknowledged commits, but the check also counts commits that a read has shown. The first guess, frame times, was wrong: they hold per stream. But the time in a shipper's report counted for all streams, also if its sender was evicted and still held its lease. It now counts only for the sender's streams, and an instance that joins waits for the leases of evicted adopters. `lag_test.cc` reproduces both cases |
| 32020482, 32300485 | As 42820664 and 41321226 | The same symptoms, on a commit that is not in the history. They were not run again |

### Torn pages

A formatted page is written without a double-write copy, so a power loss can tear it. Recovery formats it again in the cache, but a primary writes
no page above the protected SCN. That SCN needed the standby, the standby needed a seed, and the seed needed an intact stored page.

| Option | Verdict |
|---|---|
| Relax the write limit | Rejected: a lossless promotion would then need a rewind |
| The seed reads the current page from the applier | Rejected on paper: an asynchronous standby could show an unprotected commit |
| The seed reads it as of `page_scn_limit` | Rejected on paper: the deadlock returns when a large unprotected transaction wraps the version history |
| Hide all checksum errors until the checkpoint passes the recovered limit | Rejected on paper: for up to 30 s, `seed` would copy nothing to a site with real damage |
| Storage rewrites the page from its redo | Rejected on paper: if the page was valid when the applier read it, nobody applies its later changes again |
| Storage finds the format in its redo, reports no damage, and serves that version to a copy | **Chosen.** It costs one scan of the redo after the checkpoint, and only after a failed read |

With a temporary edit that kept the random draws, both seeds logged that the redo formats their pages (449 and 435), and passed. Without the product's fix,
the checker's changes let 41600467, 42820664 and 42321593 pass while 41321226 still failed, as did 6 of the 8 seeds of the new scripted test.

## Runs for release 0.5.0

Simulated reads had never registered their snapshots, and any 72000 of the scratch table was accepted. They now register, some stay open for 3 s, and
missing pages need a drop that began before the applier knew of the snapshot, or a nearly full disk. A 72000 for a page version or a value that is no longer retained is still
not judged, because the simulator's version history is as small as 64 KiB.

All runs drew all kinds of faults. Only finished groups of 500 seeds are counted.

| Commit | New in it | Seeds, with gaps, from | Count | Simulated seconds | Commits | Failed seeds |
|---|---|---|---|---|---|---|
| Build 6 | The fixes above, and long reads | 50000000 | 109,500 | 1,274,963 | 50,900,114 | 0 |
| Build 7 | Automatic rejoin, early shipping, shorter membership lease | 52000000 | 107,400 | 1,315,787 | 55,023,780 | 0 |
| Build 8 | Snapshots across a handoff; the index workload in a tenth of the seeds | 56300000 | 35,900 | 438,806 | 18,287,015 | 18 |
| Build 9 | Two corrections of that workload | 61300000 | 102,900 | 1,262,451 | 52,620,054 | 6 |

At build 7, 6,400 more seeds with `--fault lose-unflushed-redo`, alone and with role changes or lost disks, passed. Every failed seed had the index workload.

| Failure | Cause and resolution |
|---|---|
| Pages differ | A request of the index workload committed after the final reads, which now wait for its answers. The same histories then pass |
| No commit within the limit of a timed check | Its scans overloaded a writer with slices of one unit or a cache of 12 pages, and payments that were sliced too waited behind them. With 12 pages, a scan fetched single pages hundreds of times, probably the same evicted hint. Such seeds now get at least 32 units and 64 pages, and pass; no limit changed. See the review below |

### Two faults of the product

Both seeds fail at build 9, and pass there with their fixes.

**Seed 62401959: a forced promotion drops commits that its own site holds, and nothing exports them.** Site a fails with unflushed frames that b has already
received. Site b is promoted and loses its disk 0.1 s later, while a follows it. The forced promotion of a then cuts at a's watermark, SCN 1682, because
`find_complete_scn` requires the whole ended epoch. The loss is reported, but a's disk held the acknowledged commits up to SCN 1792. [forced-cuts.md](../decisions/forced-cuts.md) has the fix.

**Seed 61302249: a seed starts again every 2.8 s.** The primary keeps deleting the pages of dropped indexes during each copy. The third site, which
had lost redo that it needed, disabled the retention for the site that was being seeded too. Deletion now waits for an unfinished seed unless disk space is short.

### Review of the changed checks

A reviewer who had not made these changes read each of them.

| Change | Finding |
|---|---|
| `lose-city` does not seed its survivor | As strict. The promotion is still required, now also of a survivor with damage |
| The load stops after three overloaded seeds | As strict. It already stopped after 20 s, and the 20 s that follow are unchanged. But the index workload kept running, which failed seed 71050109 |
| A read at a void SCN belongs to the dropping epoch | Stricter. Such a read is now compared with the final rows, unless a later promotion drops that epoch too |
| The final reads wait for index requests | Stricter. Each such request must now be answered |
| Index seeds get 32 units per slice and 64 pages | No livelock is hidden. A sliced run copies its hints, an awaited page is pinned on arrival, and only a bounded number of runs collect missing pages. `ScansAndBuildsFinishWithTheSmallestSlicesAndWriterCache` restores the coverage of one unit and 12 pages. Under a continuous load, one of its seeds finished no build in 5 s, because repeated table creations of up to 0.9 s each had queued up; all of those completed, and the test now pauses its load. The smallest configurable writer cache has 64 pages |

### Runs on the final code

| Commit | New in it | Seeds, with gaps, from | Count | Simulated seconds | Commits | Failed seeds |
|---|---|---|---|---|---|---|
| Build 10 | Compressed records, and records in parts | 70000000 | 51,200 | 629,679 | 26,603,837 | 2 |
| Build 11 | The first two fixes below, and the [forced cuts](../decisions/forced-cuts.md) | 75100000 | 101,000 | 1,234,392 | 51,950,835 | 1 |
| Build 12 | The third fix | 80000000 | 101,200 | 1,237,063 | 51,787,133 | 1 |
| Build 13 | The fourth fix | 84200000 | 98,900 | 1,210,394 | 50,713,307 | 1 |
| Build 14 with an unused parameter | The fifth fix | 90000000 | 102,500 | 1,247,890 | 52,131,081 | 2, both open |

| Seed | Failure | Cause and resolution |
|---|---|---|
| 70900080 | False report of failover readiness | Site c was a fraction of a second behind, but that was more than the retention limit of 4 MiB. Site b recycled that redo during the takeover, and then had no standby. The smallest `redo_retention`, 64 MiB, is 0.1 s at 60,000 payments/s, so this could happen in production. The limit now spares the redo in transit to a site that keeps up. Reporting "not ready" instead was rejected, because the gap arises after the report |
| 71050109 | No seed succeeds | The simulator's operator stopped the payments as advised, but not the index workload. That now pauses too |
| 76500665 | No failover under maximum availability | The page loop of the primary's storage stalled, so the shipper could not read frames that the standby lacked. The primary blamed the standby and degraded, 0.1 s before it released its lease. It now degrades only while storage renews its membership |
| 82800298 | No seed succeeds in time | A seed whose redo had been recycled noticed that only after its whole copy, here 10 s. It now checks between batches, at most once per second |
| 85200490 | **An acknowledged commit was half lost** | A [leaf that only a part had written](../decisions/record-parts.md#a-lost-commit) did not depend on the final record |

Each fix of the product has a scripted or unit test that fails without it. The last fault passed 350,000 seeds before one found it, so 100,000 passing seeds are weak
evidence against a fault that needs a new leaf, a stalled stream and a failover together.

One observation is left alone. Parts of a transaction that rolls back hold back all recycling for the reference horizon, which the simulator does not shorten there. Seeds with
small parts therefore recycle less redo than the others.

### Open failures

Both reproduce at build 14. They are a lack of progress, so their runs ended before the history check. They were [fixed later](../bugs/5.1-open-seeds-and-role-fixes.md).

| Seed | Failure | What the trace shows |
|---|---|---|
| 90150578 | No commit within 2.5 s of a hanging primary disk | Site c was still catching up, seconds behind, when the timed check began. The new primary chose the hung site as its standby, because that one was not lagging. By reading, c replaces it once it has caught up, and the check should wait for c first |
| 91300395 | No site opens after a fork | Site b was rewinding to follow c when c lost power. An interrupted forced promotion of a then superseded c's branch, so the record names b, which has no complete copy. `status` advises only `rejoin`, which needs an open primary, and not the forced promotion that is necessary |

## Runs for release 0.6.0

These have the [restored checks](../bugs/6-simulator-checks.md). They ran on a shared, overloaded machine, on successive working copies between `75a1e98` and the commit that added this section, so no
seed can be repeated. A seed with all faults took about 1 s of CPU time there. Only finished groups of 100 seeds are counted.

| Faults | Seeds, with gaps, from | Count | Failed seeds |
|---|---|---|---|
| All | 110000600 | 5,700 | 1 |
| Timed checks, lost primaries and limited bandwidth | 120000900 | 1,600 | 0 |
| Forced promotions, forks and old disks | 130000400 | 2,000 | 1 |

Both failures were errors of the new export check.

| Seed | Cause and resolution |
|---|---|
| 110001313 | The run ended while a promoted site waited to repeat a failed export. It now waits for that export |
| 130001652 | The check knew a record only from the response to its append. The executor stalled before that response, and the origin acknowledged the commit by the durable vector. The check now also reads the requests |

Seed 140011895 failed at 545ad54 with `revealed a commit with one copy`, 1 ms after etcd had stored maximum performance. That was an error of the checker, which ended the primary's exemption when the standby verified the previous protection term.
It now ignores a term that the primary has ended. The first guess, that the checker learned of the mode too late, was wrong; that change did not make the seed pass and is reverted.

New messages reordered the draws of three scripted tests. In two, a required case no longer occurred. They keep their seeds and assertions, and continue until it does: up to three kills of the executor, and up to five sets of index seeds.
The third showed a bug. In seed 0 of `DistantOldPrimaryCountsAsStableDespiteItsLag`, the send window drained twice, 2.5 s apart, and each drain restarted the stable period. It was [fixed later](../bugs/repeated-drain.md).

About 8,000 seeds from 140031000, with all faults, passed on intermediate builds of 0.6.1. Their output is lost.

# Large simulator runs

The runs used 8-core virtual machines and `redoguard_simulator --seed FIRST --seeds COUNT --jobs 8`, built with
`-DREDOGUARD_TESTS=ON -DREDOGUARD_MUTATIONS=ON`. [simulator.md](simulator.md) has the design and the earlier runs.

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

These ran on other machines, with all kinds of faults. A starred commit was rebased afterwards and is not in the history.
The last three runs were stopped at a deadline, and only their finished groups of seeds are counted.

| Commit | Seeds, with gaps, from | Count | Failed seeds |
|---|---|---|---|
| `ef45c24` with uncommitted simulator changes | 20013000 | 16,000 | 12 |
| `728adeb` | 21130000 | 24,000 | 11 |
| `ea58914`* | 22130000 | 48,000 | 23 |
| `10ec529`* with the check of record dependencies | 24130000 | 24,000 | 2 |
| `f21419b`* | 25130000 | 73,000 | 6 |
| `ee80247`* | 31300000 | 52,000 | 4 |
| `524b246`*, whose `src/` equals that of `dda517d` | 41300000 | 92,150 | 7 |

These causes were fixed. Not every seed with the same message was traced.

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

### Open failures

The first seven reproduce at `dda517d`. No diagnosis below is confirmed by a fix.

| Seeds | Failure | What is known |
|---|---|---|
| 41600467 | Snapshot is no prefix | The checker is wrong. The forced promotion of site c reported the loss of all commits after SCN 8589934673. Its first commit point in epoch 3 has SCN 8589934681 and correctly lacks the dropped commit with that SCN. `EpochTracker::find_epoch_index` prefers the nearest SCN range to the epoch number, so it assigns the read to epoch 2, whose commit survived in the fork that won later |
| 41410686 | False report of a lost page write | It follows a `rejoin` without a rewind, for a page that reads as zero |
| 42121572, 42621095 | False report of accepted commits | Commits wait for apply. See [open-simulator-failures.md](open-simulator-failures.md) |
| 41321226 | No progress without a synchronous standby | See [open-simulator-failures.md](open-simulator-failures.md) |
| 42820664 | No failover with `--sites-off` | See [open-simulator-failures.md](open-simulator-failures.md) |
| 42321593 | The run exceeded 120 s of CPU time | Not traced |
| 31610406 | Reported lag is too small | The product understates the lag; this reproduces at `ee80247`. Site b showed SCN 57705 at 4.083 s, and at 4.136 s site c reported a time after 4.083 s for SCN 57640. That snapshot had all acknowledged commits, which ended at SCN 57536. A frame's time covers only those, while the check also counts commits that a read has shown. The time probably came from instance a.1, which was cut off from its peer but held its lease. The seed passes at `dda517d`, but the code that sets frame times is unchanged |
| 32020482 | No failover with `--sites-off` | The survivor's seed was unfinished, so the refusal looks right |
| 32300485 | No seed succeeds | After three old disks, a page of the primary has a wrong checksum |

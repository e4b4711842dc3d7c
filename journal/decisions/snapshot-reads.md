# Reads beside writes

Figures are single runs on 32 cores that were shared with builds, at a load average of about 60 unless stated. The figures of 0.3.0 are from 8 cores, so only the ratios within one run compare.

## Changed pages

Each change invalidated a cached page, so a read of it cost a round trip to the applier. Sessions waited 2 ms in groups to share those fetches.

| Option | Result |
|---|---|
| The reader applies every change at once | Not built: a copy of 8 KiB per page and batch, read or not |
| **Commit points carry the changes, and the first read applies them** | Chosen. The groups were deleted |

Lookups on a standby beside 4,000 transfers/s reached 93,400/s, against 103,700/s without writes: 90%. A later run, under changing load, gave 111,500 against 228,100/s. The target of 220,000/s is not shown.

## Lookups on the primary

A snapshot on the primary waits until every stream has sealed a frame and the applier has published it.

| Option | Result |
|---|---|
| Read an older commit point, and check the pages against lists of changed pages sent with the clocks | Not built. It needs the lists of all streams up to the last acknowledged SCN; otherwise a read can miss a transaction that precedes an acknowledged one. With 4,000 random inserts/s into 500 leaves, an estimated 16% of the reads would still wait |
| Acknowledge a commit only after all readers have its commit point | Not built: it puts apply and heartbeats into the commit latency |
| **Run the lookup as a program that only reads** | Chosen, while the commit point is behind the clock. The rules for replies already make it strictly serializable |

**The target of 157,000/s is missed.** The first version gave 17,700/s at a p50 of 3.0 ms, 19% of the rate without writes; 0.3.0 had 14%. Reading the code showed that each lookup waited for up to three
rounds of a log loop, 0.4 ms apart, so short reads now bypass the rounds. That gave 25% and 26% in two runs at load averages of 166 and 185, where each of a lookup's four to six
thread handoffs waits for a core, and 23,700/s or 19% at a load average of 114, so its gain is not established. A lookup of a large value also decompresses it on the executing thread.

### Profile

The runs had 64 clients beside 4,000 transfers/s, on tmpfs and shared cores. The primary served 26,600, 28,200, 30,900 and 52,800 lookups/s, and the standby 120,500 and 186,700.
We suspected that the leaves move between the instances. The counters showed no page transfer after the first run: the routes divide the table, and three of four lookups are forwarded.

| Threads of the primary, in the fastest run | CPU time per lookup without that of the transfers, µs | Wait for a core per wake-up, µs |
|---|---|---|
| Sessions | 12 | 67 |
| Logs | 3.6 | 84 |
| Writers | 2.2 | 77 |

No thread was busy for more than a third of the time, so latency limits the rate. Six handoffs wait about 0.5 ms for cores, of a p50 of 0.87 ms; the target needs a mean of 0.4 ms.
Nothing was changed: only the first option above removes the handoffs. The rate has not been measured on an idle machine.

On the standby, about two thirds of the sessions' samples are in the kernel, for sockets and context switches. The largest own functions, allocation and `VersionCache::find_version`,
have under 2% of all samples each, so nothing was changed there either.

### Beside PostgreSQL

These are single runs of 3 s of the suite's cases, on shared cores and tmpfs. Each of pgbench's eight threads used at most 24% of a core.

| Case | 8 otherwise idle cores: RedoGuard | PostgreSQL | 32 cores at a load average of 55: RedoGuard | PostgreSQL |
|---|---|---|---|---|
| `primary-lookups@5000`, per second | 31,697 | 75,108 | 24,695 | 105,852 |
| `standby-lookups@5000`, per second | 116,822 | 76,754 | 112,528 | 108,308 |
| `status-updates@0`, per second | 32,021 | 12,806 | 18,352 | 10,261 |
| `read-then-write@0`, per second | 7,217 | 6,679 | 4,279 | 4,268 |
| `read-then-write@2000`, p50 in ms; steal in s | 10.4; 6.7 | 6.0; 4.9 | 15.6; 8.5 | 4.9; 0.5 |

In three of its four lookup runs, PostgreSQL committed only about 4,000 of the 5,000 payments/s.

**Only status updates reach twice PostgreSQL, and when threads wait for cores, lookups on the primary are far behind.**
On the 32 cores, a lookup on the standby took 26 µs of session time, 62% of it in the kernel, and
15 µs in pgbench. A read-then-write took about 270 µs of session time for its seven round trips, 54% of it in the kernel. Its two previews and its commit were 88% of its latency.

With dedicated cores, bench polled on four of the cores that pgbench may use, and the rest also run site c and the apply workers. PostgreSQL's pgbench has no such restriction.
The lookup cases now give bench one thread.

We worked through three designs without handoffs, and built none:

| Design | Obstacle |
|---|---|
| Members broadcast the pages that they change, and a lookup reads an older commit point if the lists reach its clock | Each frame of values advances the clock, so under load the lists almost never reach it |
| The same, but the lists need only reach the highest SCN that this instance has confirmed | A standby or a snapshot can reveal a commit that no member has confirmed. Their limits, and all replies, would have to wait for a second exchange between all members |
| Shared page copies that a writer invalidates before it commits | Uniform lookups cache every leaf, so nearly every payment would wait for a round trip |

## Long snapshots

| Option | Result |
|---|---|
| Spill the ring of before-images to disk | Not built: about 60 GB in 30 minutes at 120,000 payments/s, and reads undo all of it |
| Storage keeps the stored page before it overwrites it | Not built: that is not the snapshot's version |
| **One image per changed page and snapshot, started when half of the ring is newer** | Chosen: 300 MB for all accounts, however long the read takes |

An export of 60 s beside 8,000 payments/s with a cache of 128 MiB now finishes on all three sites. A read of 30 minutes was not run.

### Across a handoff

At first a handoff ended such a read: the ring and the index of the images were in the applier's memory, and a successor kept no before-images while it recovered.

| Option | Result |
|---|---|
| Hold the checkpoint at the snapshot | Not built. The data files are overwritten anyway, and the takeover time would have no bound |
| Keep `page_scn_limit` below the first change whose version is not copied | Not built. A cold page gets its buffered changes long after the limit has passed them |
| Copy from the moment of registration | Not built. Every read of 200 ms would write a page for each changed page |
| **Copy after 5 s; storage keeps the list; the successor saves before-images where the chain is exact; page writes wait for a short queue** | Chosen |

**A test that proved too little.** Twelve handoffs under load passed although a missing increment had disabled the wait of the page writes. A handoff just after the write of a cold page
fails without it. Another test fails if a combined change of the handoff log gets a before-image. The effect of the earlier copying on commit latency was not measured.

A handoff can still end a read that is younger than 5 s, whose first copies are unfinished, or whose versions were replaced in an earlier epoch.

## Scans

Prefetching used to block. It now returns at once, with up to 256 leaves or 8 MiB of values ahead. On 200,000 rows of 4 KB, `sum` read 1,946,000 rows/s and COPY TO 31,900, against 29,000 and 18,000 in 0.3.0.
Most of the first gain is the new row format; read-ahead was not measured by itself. Both miss their targets of 5,540,000 and 105,000.
[Large columns](large-columns.md#prefetching) has the later work on COPY TO.

The figure for `sum` includes the start of psql, which alone took 75 ms on the loaded machine. On an open connection, a repeated scan takes 17 to 41 ms, and the first one
mostly 100 to 150 ms. The difference is mainly the first use of the cache's memory: the reader's thread ran for 60 to 130 ms, and 85% of its samples were the kernel
clearing new pages, on a virtual machine with shared cores. The fastest first scans took about 50 ms, or 4,000,000 rows/s.

| Option | First scan on each of four instances, ms |
|---|---|
| **Batches of 256 leaves** | 91; 125; 111; 75 |
| Batches of 64 leaves in the order of use, so that the scan starts on the first while the others are in transit | 104; 98; 96; 97. No gain, so not kept |

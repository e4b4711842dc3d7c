# Automatic rejoin and the return of the synchronous standby

## Problem

After a failover from `a` to `b`, the synchronous standby is `c`, 30 ms away. It stayed so until an operator ran `rejoin` and `set-protection`, although a
lossless failover leaves the operator nothing to decide. An old primary that was needed as the standby did follow by itself, but dropped its tail without an export.

## Where the export runs

| Option | Judgement |
|---|---|
| In the coordinating instance | Not built. The file would be on whichever machine coordinated, instances have no directory of their own, and a later `rejoin --export` would need that machine |
| In the storage process | Chosen. A site has one, its data directory is writable in every installation, and `rejoin` needs it anyway |

The automatic part is only the export and the write that records it. The coordinator already truncates after that write, and the command's `SiteCopier`
already repeats every step.

Reading the code showed a race that two concurrent commands had too. An export reads redo by offset. If the other rejoin finishes first, those offsets
receive redo of the new epoch, which would be exported as dropped. An export is now published only if the site record's revision is unchanged. A process
test stops the command before its first read, lets the site rejoin, and compares the two files.

Finding the file for a later `rejoin` by its name was rejected: after a second failover with nothing to drop, the newest file is that of the first one.
The site's control state names the file instead.

## Which site returns

| Option | Judgement |
|---|---|
| Always the site with the lowest round trip | Not built. A slow link or a loaded machine would move the standby at any later time, and back again |
| The old primary, once | Chosen. The round trip only vetoes it, for an old primary that is the distant site |

The thresholds of 5 s and 100 ms were chosen, not tuned. The lag limit bounds the commit gap. The 5 s exceed the 1 s in which systemd restarts a crashing process.

## The primary fails during the change

The first 1,000 simulator seeds had one failure, in 346 returns. The primary's page loop had stalled, its coordinator still changed the standby, and the new
standby could never pass its barrier. No site was eligible, so a single fault ended all commits. `set-protection` has the same window, but an operator is present then.
The guess that this window lasts a few milliseconds was wrong: on a failing primary it lasts as long as failure detection.

1. Each sample now probes the primary's pages and appends too.
2. The returning standby may take over without its barrier. It closes the previous standby and must hold all of that site's final tails. Comparing without closing was
   rejected, because a late frame could still reach the previous standby and be read there.

The second rule did not help if the primary died between storing the change and adopting it. The returning site is then still shipped to in batches of 10 ms, and the
previous standby was ahead in 5 of 8 scripted seeds. The operator had to promote a site. Since the [audit](../measurements/audit-of-0.5.0.md), the returning site copies the missing frames.

The simulator's cluster now counts as complete only when no return is pending, as it already did for running commands. So every run must finish the return, and the
timed single-fault checks start after it; a scripted test covers the primary's failure during the change. The next 1,000 seeds had 321 automatic exports, 689 returns and no failure.

## Measurement

Three consecutive failovers on one machine with a load average of 65 on 32 cores, four instances, 2,000 payments/s for 10 s. The old primary started about 2 s into each run,
and was the synchronous standby afterwards.

| Run | Longest commit gap | Refused or unknown |
|---|---|---|
| 1 | 102 ms | 0 |
| 2 | 60 ms | 0 |
| 3 | 67 ms | 0 |

The gap at 60,000 payments/s was not measured.

## The lag allowed to a distant site

`DistantOldPrimaryStaysAsynchronous` began to fail on one seed after an unrelated change. During a relocation, the site at 30 ms was more than 100 ms behind in three of 22 samples.
It therefore never counted as stable, and the primary never decided against it. A sample now allows five round trips, from 100 to 200 ms, which changes nothing for a site nearer than 20 ms.
Deciding on distance without a stable period was rejected: one slow response of a near site would end its return for good.

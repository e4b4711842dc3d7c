# Parallel apply

## Problem

A standby must apply faster than four primary instances write: 1,300 MB/s and 300,000 payments/s from a backlog, and
600,000/s with 100-character messages. The same applier serves the primary's page requests, which are on the commit path.

## Design

One coordinator validates and merges, and hands each worker references to its page changes; the records are not copied.
Workers share no pages, so there are no page locks, and each applies 128 changes before it looks at page requests. Changes
of uncached pages [are deferred](applier-handoff.md).

## Measurements

`apply_benchmark` reads a backlog over loopback TCP from memory, with 33,000 uniformly changed account pages. No disk
takes part. On a 32-core AMD EPYC machine that ran nothing else, with 4 workers and 4,000-character messages, six runs
gave 2,055 to 2,527 MB/s (476,000 to 585,000 payments/s).

On the same kind of machine at a load average of 38 to 51 from other work, one run each:

| Workers | 4,000 characters | 100 characters |
|---|---|---|
| 1 | 694 MB/s, 161,000/s | 638,000/s |
| 2 | 1,200 MB/s, 278,000/s | 908,000/s |
| 4 | 1,514 MB/s, 351,000/s | 1,406,000/s |
| 8 | 1,756 MB/s, 407,000/s | 1,584,000/s |

The first run in each process (4 workers) was much slower, 982 MB/s and 558,000/s. The profile shows kernel page
zeroing among the top entries; first touches of memory are the likely cause. A successor after a handoff pays them too.

## Changes

**Software prefetch: kept.** The profile put the hash lookup and the first access to the slot and page at the top of
the workers' user time, and the first access to each record at the top of the merge. Workers now prefetch the index entry
8 changes ahead and the slot and page bytes 4 ahead; the merge prefetches the next record. Payments/s with 100
characters, alternately, at a load average of 19:

| Workers | Before | After |
|---|---|---|
| 1 | 384,000; 419,000; 446,000; 440,000 | 623,000; 1,051,000; 546,000; 745,000 |
| 4 | 1,650,000; 1,780,000; 1,790,000; 2,034,000 | 2,697,000; 2,892,000; 2,652,000; 1,837,000 |

**Pacing of batches: kept, without a measured gain.** Under live load the applier's profile is mostly wake-ups. While no
reader or page request waits, batches are now at least 2 ms apart. CPU milliseconds of the standby's apply threads in 3 s
at 8,000 payments/s, alternately: 763, 530, 602 without and 445, 631, 986 with. The machine was overloaded (load average
above 47), which batches by itself. It stays because it bounds wake-ups at 500 per worker and second; measure it again
on an idle machine.

**Wrong guess.** Limiting appended pages to an eighth of the cache was expected to speed up a backlog by touching less
memory. On the idle machine it did not: 1,907 to 2,917 MB/s before, 2,055 to 2,527 MB/s after. It lowers memory use.

**Fewer wake-ups: kept.** Any reader on a standby disabled the pacing, and each offer woke the coordinator. Batches are now 10 ms
apart unless a reader of a primary waits, and offers go out every 5 ms. Grouping the offers took the three coordinators from 8,535
to 5,541 wake-ups/s at 7,000 payments/s on 8 cores. Their CPU time did not fall (316 and 329 ms/s), in a second run in which
other threads' time also rose. The longer batch interval was not measured by itself.

# Prepared deletes

## Problem

A `DELETE` of 100,000 rows locked each page from its first use to the commit. An index on a scattered column, such as the debtor, has such a row in every leaf, so all payments waited for the whole statement.

That took 0.35 to 1.3 s with all pages cached, and 1.1 to 5.8 s with a cache of 48 MiB. So the time had two parts. Each row cost 3 to 10 microseconds of cache misses in the descents of two or three trees.
And the run loaded the missing pages of the indexes one by one under its locks, or ran again to collect them. The 8 s of [the earlier measurement](spilling-and-index-builds.md) were the same on a slower machine.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A run without locks that only loads the pages | It removes the second part. The first alone is 3 to 13 times the limit of 100 ms |
| Locks on key ranges, and payments that change the run's private copies too | A split or a merge of a bucket under a private copy has no simple repair, other instances would have to learn the ranges, and every commit would check them |
| Run optimistically, validate at the end, and start again after a conflict | A scan of the whole table always conflicts with payments |
| A logical delete that readers filter by | A change of the stored format and of every reader. It covers only conditions that are ranges of one index |
| **Rounds without locks that memoize by page SCN, and one locking round** | Chosen. [The argument](../../src/query/tree/README.md#prepared-deletes) needs only the last round. The commit path is unchanged, and nothing starts again |

The first design memoized per window of a bucket. Every insert changes the head, which is part of all windows, so each round would have scanned everything. Candidates need no order, so the unit became the page.

A value above 1 KiB can be overwritten in place without a change of its leaf. So rows with such bytes are evaluated only under the locks.

## Results

Three deletes of 100,000 of 600,000 payments, beside 1,000 payments/s from 16 `pgbench` clients. The table has an index on the debtor, and with random keys another on the purged column.
Each row is one run of three sites with two instances each, on three cores and memory-backed storage. The load average of the machine was between 170 and 300, and the programs did not run alternately.
A delay counts from the payment's scheduled start. Without a delete, the longest was 16 to 27 ms.

| Keys, cache | Longest delay before, ms | After | Duration before, s | After |
|---|---|---|---|---|
| Ascending, 1 GiB | 279 to 445 | 99 to 164 | 0.3 to 0.5 | 0.6 to 0.8 |
| Ascending, 48 MiB | 757 to 997 | 131 to 154 | 1.0 to 1.1 | 1.2 to 1.5 |
| Random, 1 GiB | 592 to 791 | 147 to 233 | 0.6 to 0.8 | 1.1 to 1.2 |
| Random, 48 MiB | 6,714 to 9,856 | 195 to 215 | 4.6 to 5.2 | 3.6 to 4.0 |

**The limit of 100 ms is missed on this machine**, by up to a factor of 2.3. At 2,000 payments/s, which about saturated the three cores, a first version had delays of up to 1.6 s in the last case, against 13.8 s before.

That version held its locks for this long. The erasure has since got prefetches, whose gain was not measured by itself.

| Step, ms | Ascending, 5,700 pages | Random, 12,500 pages |
|---|---|---|
| Locking round | 5 to 13 | 12 to 14 |
| Erasure | 30 to 38 | 71 to 100 |
| Parts with the annotation | 8 to 10 | 7 to 14 |
| Merges of empty leaves, the record of 3 to 6 MB, and its installation | 10 to 15 | 11 to 16 |

The rest of a delay is the write of that record on two sites, and the backlog of the clients.

## Cost

With cached pages the statement takes almost twice as long. It keeps the pages that it scans in memory, up to 512 MiB. A `DELETE` that exceeds a limit has wasted its rounds so far.

## Not done

- The locking round and the erasure are proportional to the pages, so a million rows delay payments ten times as long. Erasing in the early copies, and writing the annotation before the locks, would remove over half of that.
- `UPDATE` could use the same rounds if it changes no index entry and no row's size. Otherwise it needs prepared inserts and splits.
- The checks of foreign keys that reference the table, and the release of overflow pages, still load their pages under the locks.

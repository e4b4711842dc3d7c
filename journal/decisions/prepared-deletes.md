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

The locks are held for 55 to 70 ms with ascending keys, and for 90 to 145 ms with random ones.

## Cost

The statement does more work in all: 0.55 s instead of 0.35 s for cached ascending keys. It keeps the pages that it scans in memory, up to 512 MiB. A `DELETE` that exceeds a limit has wasted its rounds so far.

## Not done

- The locking round and the erasure are proportional to the pages, so a million rows delay payments ten times as long. Erasing in the early copies would remove about half of that.
- `UPDATE` could use the same rounds if it changes no index entry and no row's size. Otherwise it needs prepared inserts and splits.
- The checks of foreign keys that reference the table, and the release of overflow pages, still load their pages under the locks.

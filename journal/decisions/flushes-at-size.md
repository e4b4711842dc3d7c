# Flushes that grew with the database

## Problem

With 0.7 GB of pages spread over 63 data files, as at 3 TB, the peak rate fell from 12,538 to 6,766 payments/s. `PageFiles` flushed each touched file in sequence after every batch.
A merge of the page SCN log flushed twice per range of 256 KiB: 8,200 flushes at 3 TB, and page writes stop when the merge falls behind.

## Changes

| Change | Flushes in sequence at 3 TB, by calculation |
|---|---|
| The data files of a batch are flushed concurrently, up to 32 at a time | From up to 63 to 2 |
| A merge writes 32 ranges to one copy, flushes, and then does the same for the other | From 8,200 to 260 |

The order of the two copies is unchanged, so one of them is intact at any time. Neither change was timed: only memory-backed storage was available, on which a flush costs nothing.

Data files of 8 TiB would need one flush, but existing directories keep their file size and would not gain.

## Not done

A merge still rewrites every touched range, up to 2.1 GB per million page writes at 3 TB. [Buckets](random-keys.md) cut the page writes per payment to about a quarter, and the merges with them.
A log in proportion to the table would bound that cost, but its entries are in memory and its files have a fixed size.

# Batches through all instances, and beside payments

## Problem

Multi-row INSERT and COPY were slower through four instances than through one, and a large COPY stopped the payments of its table.
All figures are single runs on tmpfs, on 32 cores shared with builds (load average 50 to 80). The rates are no result; the route counts,
page transfers and blocked transactions are the evidence. They come from the metrics and from temporary log lines. No CPU profile was taken.

## Changes

| Cause | Evidence | Change | Afterwards |
|---|---|---|---|
| A sample linked only consecutive leaves. Leaves in key order then made the ranges of one shared table look independent | 20-row INSERTs: 7 plans in 3 s, with up to 99 ranges, and up to 4,000 page transfers per half second until then | A sample links all pairs | One plan; 33 transfers in the third half second. 56,180 to 97,970 rows/s, but the case on one instance doubled between those runs too |
| Until the first plan, batches ran at their origins. Those that were queued there kept taking pages afterwards | 150-row INSERTs from 32 clients: 24 commits in the first second, and about 10,000 transfers per half second to the end | Batches without a route share one instance | No transfer and no plan. Parallel COPY through all instances rose from 55% to 102% of its rate through one, and from 66% to 95% in a second pair at load average 180 |
| A sliced insert locks its table's allocation page | Each of two COPYs of 1,000,000 rows blocked payments on other keys, in runs of 435 and 481 ms; p99 546 ms | A blocked program allocates from the next stream | The second COPY no longer lowered the commits per half second, but the first did; p99 296 ms |

The first COPY probably held the root while a payment had to split a full parent; that was not traced. A second pair of that case, at load average 200,
gave a p99 of 1,217 ms before and 2,041 ms after, and neither run reached the offered rate. So only the unit test establishes the third change's effect.

## Cases without a cliff

| Case | Observation |
|---|---|
| 32 batches/s of 250 rows beside 5,000 payments/s | No page transfer. The payments' p99 was 37 ms, and 69 ms without batches, so the 10 ms target remains unverified |
| Deletes of 1,500 rows beside them | No page transfer after the first routes. A delete is one short run of about 0.6 ms of CPU time |
| `bench --ledgers 4` at 10,000/s | In both runs each instance executed 22 to 28% after the first second, with about 0.14 transfers per payment |

## Not built

| Design | Reason |
|---|---|
| A sliced run inserts its separators at its end, and locks no inner page | Its own descents would need a private index of its new leaves |
| A private extent for each sliced run | It would never reuse the table's free pages, so purges followed by COPY would leak space |
| A second allocation page per table and stream | It changes the stored format |
| The coordinator runs every batch without a route | Rare batches on an unrelated table would stay on the payments' executor |
| A plan keeps the routes of tables without recent samples | A rare program would follow its first table's old route instead of the current one of its second table |

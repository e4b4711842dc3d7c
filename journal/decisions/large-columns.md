# Large columns outside the row

## Problem

A row above 1,024 bytes lay in overflow pages as a whole. An update of one integer of a 64 KB row logged 48 KB, a `sum` read every
message, and the writer copied each message into pages and redo.

## Design

Each string or bytea of at least 256 stored bytes becomes a reference with its sizes: into a stream if a session supplied it, and
otherwise into overflow pages. The references are part of the SQL row format, behind overlong varints that older rows cannot contain,
so no migration is needed. A list of references in the tree's stored value was considered and not built: it would free the collector
from table definitions, but needs a new tag and a second place that knows the row's layout.

An update skips the immutable CHECK constraints on columns that it does not assign. Otherwise `CHECK (body <> '')` would load the value.

## Measurements

All runs shared the 32-core machine with builds (load average 45 to 170), so only the byte counts and large ratios are reliable.

| Change | Before | After |
|---|---|---|
| Redo of a status update of a 64 KB row, on a cluster | 48 KB | 166 bytes |
| Record of a payment, in `executor_benchmark` | 3,650 bytes | 445 bytes, and the value once in the origin's stream |
| `sum` of a small column, ascending keys, pages in memory, three runs | 0.8 to 1.2 million rows/s | 9.7 to 12.9 million rows/s |
| The same with random keys on a standby, 100,000 rows | 29,000 rows/s, from an earlier measurement with 200,000 | 1.8 million rows/s at first, then 4.2 to 8.7 million |

## Threshold

One run each, on a cluster with caches of 256 MiB and 200,000 rows with scattered keys. Values of these sizes are not compressed.

| Value | COPY FROM, CPU of three sites per row | `sum`, rows/s | COPY TO, rows/s | Lookup, CPU |
|---|---|---|---|---|
| 252 bytes in the row | 46 µs | 620,000 to 650,000 | 430,000 to 450,000 | 138 µs |
| 256 bytes outside | 15 µs | 2.2 to 3.9 million | 93,000 to 100,000 | 237 µs |
| 508 bytes in the row | 97 µs | 110,000 to 150,000 | 100,000 to 110,000 | 190 µs |
| 508 bytes outside | 22 µs | 3.1 to 4.0 million | 36,000 to 40,000 | 199 µs |

At 256 bytes, loads and scans of other columns gain about as much as reads of the value lose. At 508 they gain more, so the threshold
stayed at 256. The cost per row jumps by more than twice there, in both directions. Smaller thresholds were not tried.

## Prefetching

A scan learns which columns it loads. A second cursor runs ahead, evaluates the filter without following references, and requests
those columns for the rows that can qualify, in batches that grow from 32 KiB to 1 MiB. Requesting all values of a leaf would be
simpler, but would read ten times too much for a filter that keeps a tenth. A sort keeps references and loads only the rows that it returns.

COPY TO of 4,000-character rows reached 35,000 rows/s, against a target of 105,000. Per row, the session thread took 12 to 13 µs,
over half of it in Zstandard, and storage took 13 to 14 µs for one read per value. So one session thread cannot pass about 80,000 rows/s.

A later profile showed that none of these threads was the limit. In a COPY of 6.9 s, the session ran for 2.4 s, the disk thread for 1.9 s and the
page loop of storage for 1.3 s: with one batch in transit, they waited for each other. A scan now stays up to four batches ahead, but beyond
one batch only by as many rows as it has visited, so a small LIMIT reads no more than before. The batches are also limited to 5 MiB, because four
values of 3 MB would evict each other from the snapshot's read-ahead. A list of keys, which read one value per round trip, uses the same prefetcher.

The runs alternated between two clusters that differ only in this change, on 32 cores with a load average near 70.

| Case | Before | After |
|---|---|---|
| COPY TO, rows/s | 45,800; 59,200; 50,700 | 76,100; 93,500; 76,000 |
| The same in an earlier series, with a new cluster for each run | 54,500; 43,600; 44,300 | 50,900; 54,300; 52,400 |
| 1,000 values by an IN list, ms | 243; 283; 309 | 143; 106; 83 |

PostgreSQL reached 52,500 rows/s on another machine. The target is still missed. Decompression on helper threads is the next step, and was not built.

## Compression settings

Cheaper settings were tried again on the benchmark message and a synthetic XML message. The noise was as large as the gains: level 1
took 8.5 µs in this series and 11 µs in an earlier one.

| Setting | Benchmark message, 3,045 bytes each time | XML |
|---|---|---|
| Level 1 | 8.5 µs | 1,208 bytes |
| Level 1, hash tables of 256 or 1,024 entries | 12.8 to 13.7 µs | 1,215 to 1,675 bytes |
| Levels -1 to -5 with Huffman coding forced | 11.6 to 12.1 µs | 1,208 to 1,642 bytes |
| Level -1,000 with Huffman coding forced | 9.3 µs | 2,487 bytes |

Even without a search for matches the time stays, so it is the entropy coding. Level 1 remains.

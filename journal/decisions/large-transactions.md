# Large transactions

## Problem

A program ran to its end on the writer's thread, again after each missing page, and every other instance's replies waited for that
writer's clock confirmation. Beside 30,000 payments/s on 32 cores, a COPY of 100,000 rows raised the payments' p99 to 826 ms. I did not
take a CPU profile before the change: the commits per 100 ms showed whole intervals at 0, and the code has no yield.

Unless stated, figures are single runs of 6 s on an 8-core virtual machine that ran all sites, with 1,000,000 accounts and 5,000
payments/s (`run_suite.py --accounts 1000000 --warmup 3`). Without large transactions its p99 was 14.6 ms. Its first use of memory is very slow,
which makes the runs vary.

## Designs

| Design | Verdict |
|---|---|
| Optimistic: private copies, validate at the end | Not built. Every 300 or so payments change the thread's allocation page, and an UPDATE of all accounts would never validate, so it needs locks as a fallback anyway |
| Another thread | Not built. It needs the same locks, and the simulator could not interleave it with the writer |
| Slices on a coroutine, page locks, private copies | Chosen. No conflict restarts it, others still read the committed pages, and the commit swaps pointers |
| Write the new pages in earlier records, and link them in a small last one | Not built. It alone removes the wait behind the record. But the export of lost transactions would miss the rows of a transaction whose earlier records precede the cut |

With locks, the allocation pages are the trap: a COPY that locked its thread's extent counter would stop every insert within
milliseconds. So extents come through separate transactions and a persistent ring, which leaks nothing in a crash, and frees wait for the end.

## Changes

Payments' p99 in ms, and in parentheses the shortest and longest time of the statement.

| Step | `copy` | `purges` | `batch-inserts` | `large-copy` |
|---|---|---|---|---|
| Before | 1,355 (445, 856) | 440 (210, 484) | 38.2 (54, 159) | 5,007 (6,628); 2,239 payments dropped |
| 1. Slices | 118 (253, 403) | 15.6 (162, 221) | 18.7 (35, 156) | 3,468 (8,146) |
| 2. No values in the annotation for rows in new leaves: by arithmetic 25 to 15 MB per 100,000 rows | 38.7 (150, 263) | | | 1,541 (3,430) |
| 3. See below; two runs, three of `copy` | 255 (250, 528); 104 (175, 446); 55.7 (198, 294) | 10.4 (100, 138); 15.2 (116, 137) | 8.2 (26, 139); 406 (44, 385) | 1,552 (5,136), one run |
| PostgreSQL 15, beside 500 payments/s | 7.9 (251, 390) | 7.6 (65, 90) | 6.1 (54, 80) | 8.2 (2,365) |

Step 3 is a helper thread that parses long queries, COPY parsing 8 bytes at a time with yields, a cursor that stays on the leaf it has
changed, and returning a large forwarded program to its origin. Its row also includes other work on the commit path.
The first run of each case had an unfinished change of the checkpointer and lacked the return to the origin. In the second
`batch-inserts` run all instances were slow for two seconds across several batches, and I did not find out why. The first two `copy` runs were each
the first case on their cluster; why they are worse than that of step 2 is not known either.

The cursor change alone took the purge from 136 to 154 ms down to 120 to 129 ms in the scratch program described below, on cold memory. With
the return to the origin, beside 12,000 payments/s, the purge went from 280 to 611 ms down to 138 to 408 ms, and the payments' p99 from 28.3 to 33.8 ms.
I did not measure the parser changes alone.

On 32 cores beside 30,000 payments/s, after step 2 and the parser changes, while builds ran (a plain `zipf` run had a p99 of 452 ms then):

| Case | p99 before, ms | p99, ms | Statement, ms |
|---|---|---|---|
| `copy` | 826 | 82.8 | 258 to 478 |
| `purges` | 256 | 28.7 | 270 to 369 |
| `batch-inserts` | 30.0 | 34.6 | 49 to 290 |
| `large-copy` | A gap of 1,800 | 995, with a gap of 956 | 3,628 |

## What remains

[record-parts.md](record-parts.md) has the later removal of the wait behind the record.

The writer's own work is small: a scratch program that drives `CommitScheduler` without I/O needs, on warm memory, 30 to 35 ms for the COPY of 100,000
rows and, before the cursor change, 49 to 54 ms for their purge, with a flat profile (`memmove` 15%, slot search 9%). The commits per 100 ms stay level during the
slices and drop only around the commit. That points to the record: it is stored, shipped and stored again as one frame, and the later records
of its thread wait behind it. I did not time those stages separately. `large-copy` runs on instance 1, whose thread carries most payments.

Sending a large program from instance 1 to another one would move that wait off the busy thread. It was not built.

## Review

| Finding | Evidence | Fix |
|---|---|---|
| Livelock. A repeated sliced run waited with its pins at the end of the queue, so each run before it on another instance timed out on those pages | With all programs sliced and a slow disk for 30 s, seeds 62, 69 and 106 of 120 made no progress for 40 s afterwards. In seed 62 an instance with 1,000 queued programs committed none in 28 s | A repeated run precedes the first runs, which queue without pins. Only seed 106 still failed |
| Each slice extended the deadlines of the whole queue, so an overloaded queue refused almost nothing | Seed 106 | Only a run that has lasted a tenth of `commit_timeout` extends them. All 120 seeds pass |
| The parser started a thread per long query, and libpg_query leaks a pthread key in each thread | After 1,025 long queries of different shapes, `pthread_key_create` failed with EAGAIN | One helper per session thread, which is kept |

`sliced_execution_test` runs large SQL programs beside small ones on one writer, with refusals and membership changes between slices. It compares
results with a serial execution in SCN order, and pages with the applied redo. It passed 200 seeds, and fails without the read lock.

Version 0.1.0 cannot have used the two pages of the ring: a thread's first allocated extent is its second one, and the catalog tree
starts with a new extent too. `page_allocator_test` fills the ring and wraps around it.

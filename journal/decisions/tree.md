# B+tree layout

## Problem

One writer thread runs two read-modify-writes and one insert per payment. Redo is the bytes that the tree writes, so the
layout decides both CPU time and redo volume. Pages are owned exclusively, so a lookup must not take inner pages.

## Choices

- **Fence keys instead of sibling links.** A leaf proves that it is the right one, so inner pages can be outdated hints, and a
  split touches no neighbour.
- **The key prefix comes from the keys, not from the fences.** The rightmost leaf has no upper fence, so a prefix derived from
  fences would be empty in every leaf of a bulk load, and all heads of 8-byte integers would be equal.
- **An append split uses the successor of the last key as separator.** A prefix of the new key is shorter, but descending
  inserts into the gap would then get one leaf each.
- **Free lists are arrays in the allocation page.** A list threaded through the free pages needs one read per allocation. On a
  writer each such read may discard the execution, which makes a large COPY after TRUNCATE quadratic.
- **Freed pages return to their home thread.** Otherwise a purge on one instance would collect pages that the inserting
  instances never see.

These were reasoned, not measured against their alternatives.

## Measurements

A throwaway driver over a flat array of pages, one thread, on the shared 32-core machine. Other work was not fully stopped, so
the ranges over the runs are wide. Redo counts each byte range with its 4-byte header, without page change headers.

| Operation | Time | Redo bytes | Annotation bytes |
|---|---|---|---|
| Ascending load of 10,000,000 rows of 8 + 20 bytes | 299 to 321 ns | 58 | 42 |
| Read-modify-write of a uniformly random one of those rows | 1,500 to 1,836 ns | 6 | 42 |
| Insert of 4,060 bytes, 256 interleaved ascending ranges, page faults included | 2,586 to 3,731 ns | 4,235 | 34 |
| Insert with a random 16-byte key and a 12-byte value | 756 to 1,129 ns | 690 | 42 |

Random keys log mostly the slots after the insert position.

## What failed

The read-modify-write looked like a chain of cache misses in the slot array. Interpolating the first probe from the heads of
the first and last slot gave 1,607 and 1,593 ns against 1,500 ns for bisection with prefetching. Transparent huge pages gave
1,484 and 1,658 ns against 1,563 and 1,555 ns. Neither was kept. The first touch of each page costs as much as the search in
it, so the next thing to try is to prefetch the leaves of a whole batch of programs.

## A range delete found 8 missing leaves per execution

A DELETE of 100,000 rows whose 1,550 pages another instance owned took 12.4 s and 196 executions on the writer, while payments
waited for up to 5.9 s (8 cores). A cursor skips missing leaves in proportion to the leaves that it has finished, but a delete
removes each leaf before the cursor sees its end, so that count stayed 0. Counting those leaves brought the statement to at most 0.57 s.

## Cache misses on the writer

In a profile of the forwarding target's writer (8 cores, default workload) the programs took 31% of the thread and socket calls
39%. Finding leaves was almost half of the programs' time: per level, a chain of misses in the page table, the page's descriptor,
the slots and the entry.

A throwaway driver ran payment programs through the writer's `Execution` on 10,000,000 skewed accounts. The variants alternated
every 2,000 payments in one process, because the machine's speed varied by 40% between processes. Medians in ns:

| Prefetch, each by itself | None | A node's slots | Page table bucket | Redo frame | Next program | All |
|---|---|---|---|---|---|---|
| Complete run | 10,972 | 10,393 | 10,513 | 10,786 | 10,398 | 9,470 |

`request_leaves` then moved the descents in front of the statements and interleaved them. Both columns search without branches:

| Run | No prefetch | Slots, frame, program | And `request_leaves` |
|---|---|---|---|
| Complete | 7,256 | 5,741 | 5,997 |
| Finds missing account leaves | 3,855 | 3,151 | 1,643 |

I expected the interleaving to speed up complete runs too; computing keys and descending twice costs what it saves. It stays
because most transactions have an incomplete run. A program whose leaf is nearly full still runs, so that it finds the parent in
the same round. In a closed loop on 8 cores, the target's writer thread used 35.8 and 38.4 µs per commit without `request_leaves`,
and 33.4 and 35.5 µs with it.

## Outdated hints

An instance learned of another's split by acquiring the old leaf, the parent and the new leaf in turn. Now the writer that splits
sends the parent to all others, and the new leaf inherits the old one's contention. Transactions with four or more runs on one
instance that is not the forwarding target, in 2 s of a closed loop on 8 cores with 1,000 connections:

| Keys | Before | After | Payments/s before, after |
|---|---|---|---|
| Default | 14 of 6,884 | 0 of 6,659 | 26,728; 25,261 |
| Text | 42 of 7,099 | 5 of 7,026 | 25,034; 25,068 |

These are single runs, and the rate did not rise. Increasing keys ran at 29,126 and 30,282/s. With 300 connections and a fresh
cluster for each shape, the default, UUID, text and composite keys all ran at 17,153 to 17,695/s before this change, so the earlier
gap between UUID and text keys did not reproduce on 8 cores.

With all changes, at a time when that machine was slower, 600 connections gave 18,662/s for the default, 17,613 for UUID, 17,156 for
text, 18,252 for composite and 17,526 for increasing keys, with a p99 of 62 to 71 ms.

## Prefetching values that span two pages

A scan of payments with 4,000-character messages was slow although its threads mostly polled. It prefetched only the page of each value's first chunk,
so each value that continued in a second page waited for a read of its own. It now prefetches two. One run each, in a table of 1.6 million payments on a busy machine:

| Prefetched pages per value | Scan |
|---|---|
| 1 | 100,000 rows exceeded a timeout of 8 s; 30,000 rows then took 2.0 s |
| 2 | 100,000 rows took 3.4 s, after a restart |

A scan still reads a large row's whole value, even if it needs only a small column.

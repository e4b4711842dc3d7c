# Spilling, sorted index builds and large deletes

## Problem

`GROUP BY` failed with 54000 above 2 million groups, and a clearing house nets 10 million accounts. `CREATE INDEX` inserted 384 entries per synchronous commit in table order, at 21,000 rows/s.
One `DELETE` of 100,000 rows stopped all payments for 18 s. On the unchanged program, with 600,000 payments, a cache of 48 MiB and an overloaded machine, the last two still held: 21,000 rows/s, and 15 s without a commit.

## Spilling

COMMIT runs a statement again and compares its results, possibly on an instance with other memory pressure. So an operator must yield the same rows in the same order whether or not it spills, and
add floating-point values in the same order. That decided most questions. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where | Unnamed files (`O_TMPFILE`) on the instance | Storage's disk, which would compete with redo and need ownership and cleanup after a crash |
| Mechanism | One stable external sort | Hash partitioning as a second mechanism. It changes the order, and recurses without end on one hot key |
| Groups | Freeze the hash table, sort the rows of later groups, merge by key | Spilling partial states. Each accumulator would need an encoding and a combine step, which changes float sums |
| Hash join | The table sorted by hash value, one block of 2 KiB per lookup | Sorting both sides and the result. It does not serve a correlated subquery, and reads all outer rows before the first result. It would win once the file exceeds the kernel's cache |
| Reads | `RWF_NOWAIT`, and else another thread | `mmap`, whose page faults block the session thread and count as its memory |
| Sort in memory | Most significant byte first, on 8 cached key bytes after the common prefix | The previous comparison sort of pointers, with two cache misses per comparison. A fixed prefix is useless, because an integer key starts with a NULL marker and about five equal bytes |

## Index builds

The session sorts entries from snapshots, so an entry can be outdated when its batch commits.

| Option | Result |
|---|---|
| Check each entry against its row | One random read per entry, which the sort was meant to remove |
| Compare the index with a second snapshot | Twice the work, and an outdated entry of a unique index refuses valid payments meanwhile |
| Build a separate tree and merge a side log | Concurrent writes would not enforce uniqueness, and the definition needs another tree |
| **Markers in the pending tree** | Chosen. Only an entry that a write has erased is checked. No stored type changes, and the scan needs no single snapshot, so it retains no versions |

The batches first did not change the progress row, so that they would not conflict. But a cut keeps records by their dependencies, so it could have kept the last step without a batch of another stream.

A build resumes when the client repeats the statement. Letting the collector finish it was rejected: an index would appear hours after its statement had failed. The resumed build stores no position.
It looks up each batch on a snapshot until one is incomplete, so a batch that a lossy failover has voided is simply missing.

## Large deletes

A sliced run now reads the head and the directories of a bucket as hints, and locks only the row page. It searches the oldest run first, because otherwise false positives lock all young runs, which inserts merge most often.

## Results

All figures are single runs on 4 cores, with memory-backed storage, on a machine whose load average was between 100 and 200. The programs did not run alternately or under equal load, so only large factors mean anything.
The old spilling operators were not timed, so the gain of the radix sort by itself is unknown.

| 5 million payments, 10 million accounts; seconds | RedoGuard, queries on a standby | PostgreSQL 15, `work_mem` of 64 MB, default parallel workers |
|---|---|---|
| Netting of both legs into 6 million groups | 57 and 31 | 21 |
| `sum(numeric)` in 3.3 million groups | 22 | 25 |
| 2,500 groups, without spilling | 13 | 6.4 |
| Sort of all rows | 12 and 8.1 | 6.1 |
| `count(DISTINCT)` of 3.9 million values | 12 | 2.5 |
| Running balance per account | 19 | 12 |
| Hash join of the table with itself | 57 | 6.2 |
| `CREATE INDEX` (in PostgreSQL not concurrently) | 18 | 5.0 |

All answers were equal. **The target of twice PostgreSQL is missed everywhere.** The worst gap is the join, which makes one system call per outer row.
Grouping 10 million generated rows into as many groups took 39 s, and the instance peaked at 177 MiB. Its profile is flat except for 15% in probes of the frozen table, which all miss.

| 600,000 payments with random keys, cache of 48 MiB, beside 2,000 payments/s | Before | After |
|---|---|---|
| `CREATE INDEX` after the payments had stopped, s | 29.4 | 4.1 |
| One DELETE of 100,000 rows: rows/s; seconds without a commit | 4,800; 15.5 | 5,700; 8.4 |
| Three of 10,000 rows | 1,400; 12.5 | 1,300; 4.2 |

**The DELETE targets are missed by far.** The cluster could not sustain that payment rate on this machine in either run, and the second program has other changes too, so the shorter stalls do not prove a gain. Only the unit test shows that no head is locked.

## Not done

- **Joins that spill** should collect outer rows in batches, sort each batch by hash value, read the file in order, and restore the order of the batch. A filter in memory would also save the reads for absent keys.

- **A DELETE still delayed payments for its whole duration** ([since fixed](prepared-deletes.md) in another way) if they insert into a plain leaf, or merge a row page, that it has locked. Two steps would shorten that:
  1. A run that has become incomplete should hold no locks. It needs private copies of the pages that it reads from then on, as hints have, and `SlicedRunner` must then unblock the waiting transactions.
     With that, it can collect all missing pages from the first one on, instead of waiting for one page in 16 under its locks.
  2. `RowWriter::delete_row` should queue its index entries in a `RowSorter`, and erase them in key order through `request_existing_rows`, before any statement can read them.

  Even then 100,000 scattered rows hold their locks for about half a second. The limit of 100 ms needs a logical delete: one small commit records the deleted range of an index, readers filter by it, and the collector erases the rows. Dropping a partition is that, without the filter.
- **Parallel scans and sorts.** One session thread does all work of a query or of a build's scan.
- **Leaves built by the session.** A batch inserts entry by entry on the writer, and logs each. Whole leaves as parts would need a way to merge the entries of concurrent writes.
- `CREATE INDEX` inside a transaction block, and one that is combined with a check or a foreign key, still inserts in table order. `ADD PRIMARY KEY` rewrites the table in one transaction.
- One partition of a window function, the steps of a recursion, and the rows of functions do not spill. A partition needs a `RowSpool` with access by index.
- **The generating disk.** Implement `Disk` in `testing/memory_volume`. Let row i have the key `permute(i)`, and let the base image consist of full plain leaves in key order, so that leaf n and every inner node are functions of n;
  a Feistel permutation makes the entries of the debtor index computable in the same way. Page identifiers follow from the level and n, striped over the streams, and the allocation pages are generated to match.
  Compute the checksum at each read, keep written blocks in an overlay, and generate the page SCN table as a constant. Limit requests with a token bucket, and add latency with a timer. It cannot show the file system, or buckets that have aged.

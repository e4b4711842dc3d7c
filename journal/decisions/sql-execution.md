# SQL execution

## Problem

Every statement that writes runs on the one writer thread of an instance, possibly several times, so the SQL layer's cost
per payment bounds throughput. Its results must also equal PostgreSQL 15's.

All figures are thread CPU times of one process on the 32-core development machine while other builds ran (load average
25 to 75), so they are upper bounds. They come from scratch programs that are not in the repository.

## Plans

| Path | Median of 100 rounds (minimum, maximum) |
|---|---|
| Parse, classify and plan one UPDATE, no cache hit | 65 µs (57, 145) |
| Simple-protocol UPDATE: scan, replace literals, find the cached statement | 0.82 µs (0.75, 0.95) |
| Convert a payment's nine text parameters, with UTF-8 validation of 4,000 bytes (in the session) | 0.93 µs (0.82, 1.07) |
| A payment's three statements: plan lookup, execution and B+tree, on 1,000 accounts, without redo | 2.6 µs (2.2, 5.6) |

The last path made 0.017 allocations per payment. A tree-walking evaluator over 16-byte borrowed values is enough; I did
not try bytecode.

A lifted string literal keeps the type "unknown" and is converted when the statement runs. Inferring its type, as for a
parameter, would have made the encoded parameters depend on the catalog that the session saw, which the writer's may differ from.

## Tables without a primary key

The first idea was a counter per redo thread, which the tree offered. But the session and the writer run on different
threads, so a transaction that inserts and then scans would see two orders and fail with 40001 on every retry. The hidden
key is therefore the session's instance, the transaction time and a sequence number, all of which travel with the program.

## pgbench at scale 100

`char(n)` is stored without its padding. The 10 million rows of `pgbench_accounts` make a 92 MB COPY batch and 48,754
pages; their blank filler alone would be 840 MB. Parsing took 1.6 to 2.4 s and inserting 2.4 to 3.2 s.

ADD PRIMARY KEY first alternated between the old and the new tree for each row: 5.2 s. Inserting in batches of 64 KiB took
3.4 s (one run each). On a cluster it then timed out. I guessed at the cost of repeated copies, and added a scan that finds
the missing pages first. Logging the rows per execution (1,649, 16,481, 3,306,507, 0, 402,113) showed another cause: the
transaction's pins filled the writer's cache, which evicted the inner nodes, so the page set never converged.

## What the differential test found

- An out-of-range `fillfactor` was accepted, and so was `SELECT a ... GROUP BY a::bigint`.
- PostgreSQL folds constants while planning, so `CASE WHEN a < 0 THEN 1 / 0 END` fails on any table, but not behind a
  constant false condition. A condition that depends on the time zone does not count as constant. My first version evaluated all
  row-independent subexpressions once and failed on 6 of 14 seeds of 2,000 expressions. Guarding each hoisted value with the
  immutable conditions before it failed on 1 of 20 seeds, and not hoisting after a nested condition on 7 of 24. What works is to
  stop predicting at plan time: `fold_constants` repeats PostgreSQL's walk when the statement starts, for the few
  expressions that have an immutable condition.
- Wrong guess: that libpg_query has exactly PostgreSQL's grammar. It accepts `DATE $1`, so the binder rejects that itself, and
  it does not continue a string literal across a comment.
- Variants of a CSV file (line ends, headers, quoting, number and date forms) showed that empty input passed `HEADER MATCH`.

## Long statements

An INSERT of 10,000 rows took 80 ms to parse in its session and 88 ms again on the writer, where it stops all replies. With parse
trees shared between threads, the writer's first run of such a statement took 11 to 12 ms on 8 cores, and later ones 4.3 ms. The
session still needs 77 to 89 ms for a new statement shape.

# A queue worker beside a producer

## Problem

A worker claimed 2 rows with `LIMIT 10 FOR UPDATE` and delivered them. A producer then added a third, so the COMMIT found another result and gave 40001,
and the retry delivered the rows again. PostgreSQL commits, also at SERIALIZABLE.

## Options

| Option | Verdict |
|---|---|
| Make the producer wait (a predicate lock) | Fully serializable, but a payment would wait for a delivery, and a producer in the worker's thread would deadlock |
| Verify only the first k rows, or only the locked rows | Ten lines, but it allows write skew: two workers move their rows into each other's queue, and both commit |
| Full serializable snapshot isolation | Needs the read sets of all transactions on all instances, and of standbys |
| Order the worker before the producer if no writer can tell | Built in commits 1fbb7f2 to 73bb2f8, and removed; see below |
| **Keep 40001 for a plain `FOR UPDATE`, and offer `SKIP LOCKED`** | Chosen. That result is a subset by definition, so COMMIT need verify only the returned rows |

## The losing design

The worker kept the position of its last fully valid run if it wrote only its locked rows, later read only those, and no writing or locking transaction
had meanwhile read them or searched their table. That is sound among writers, and its tests passed.

The first draft marked a holder as observed only at the reader's commit. That misses a cycle with two reordered transactions: T is outdated by C, X reads C's
row and T's old rows, T commits, and X commits as of its earlier read. So a locking read that holds locks marks too.

But a snapshot between the producer's commit and the worker's shows the new row beside the undelivered ones, which no serial order with the worker first
explains. Preventing that means blocking the producer or failing the worker, because readers on standbys are unknown. RedoGuard promises serializability for read-only transactions too, so the design was removed.

## SKIP LOCKED and NOWAIT, not built yet

- `RowLockObserver` gets `bool should_skip_row(key, strength)`, which the scan calls before sorting and LIMIT. On the writer it asks the lock table, also for remote keys.
- The locking read returns the hashes of the rows that it has locked, and the session logs them with the statement. Every later run (locking read, replay, commit) skips all other rows, so new rows do not matter and the digest still covers the returned ones.
- On a snapshot, `kLockRows` gets a flag with which it returns the rows that are unavailable or changed, and the trial is repeated without them.
- `NOWAIT` is a `wait_timeout` of 0 for that statement, with 55P03.

The ledger's outbox worker sets the requirement: 600 transactions/s beside 30,000 inserts/s, without 40001. It claims with `array_agg` over a subquery with
`ORDER BY event_id LIMIT 100 FOR UPDATE SKIP LOCKED` on a partial index. So the claimed keys must come from the scan, not from the result.
The claim usually has fewer rows than its limit, and lower keys can arrive later, so COMMIT must look up the claimed rows instead of repeating the scan.

## Unique keys

An upsert through a secondary index locked only its new primary key, and a duplicate failed before it asked for any lock. Using the row's lock for duplicates
would make an INSERT wait for a mere `FOR UPDATE`, unlike PostgreSQL, so unique keys have their own. Inside a block an INSERT runs on a snapshot.
A trial run before each one would double its cost, so the session asks for the key only after 23505. Reading the executor for this also showed that rows appended in bulk ignored locks.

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
| Order the worker before the producer if no writer can tell | Built, and removed; see below |
| **Keep 40001 for a plain `FOR UPDATE`, and offer `SKIP LOCKED`** | Chosen. That result is a subset by definition, so COMMIT need verify only the returned rows |

## The losing design

The worker kept the position of its last fully valid run if it wrote only its locked rows, later read only those, and no writing or locking transaction
had meanwhile read them or searched their table. That is sound among writers, and its tests passed.

The first draft marked a holder as observed only at the reader's commit. That misses a cycle with two reordered transactions: T is outdated by C, X reads C's
row and T's old rows, T commits, and X commits as of its earlier read. So a locking read that holds locks marks too.

But a snapshot between the producer's commit and the worker's shows the new row beside the undelivered ones, which no serial order with the worker first
explains. Preventing that means blocking the producer or failing the worker, because readers on standbys are unknown. RedoGuard promises serializability for read-only transactions too, so the design was removed.

## SKIP LOCKED and NOWAIT

The ledger's outbox worker sets the requirement: no 40001 beside 30,000 inserts/s. It claims with `array_agg` over a subquery with `ORDER BY event_id LIMIT 100 FOR UPDATE SKIP LOCKED`,
so the claimed keys must come from the plan, not from the result. The claim usually has fewer rows than its limit, and lower keys can arrive later.

The run that takes the locks records hashes of the rows that `SKIP LOCKED` got and that `NOWAIT` was refused. The session logs them with the statement, and every later run repeats them.

| Question | Chosen | Rejected |
|---|---|---|
| Where a row is skipped | In the lock operator, above the sort, which therefore loses its limit | In the scan, as first planned: it would try rows that a join or `LIMIT` drops later |
| What is recorded | One set for the statement | A list for each run of the operator. It could stop every scan early, but would miss a new join partner of a claimed row |
| The work of `COMMIT` | It repeats the scan up to the last claimed row, and not at all for an empty claim | Looking up the claimed keys, as first planned, needs a second plan with the same row order |
| The identity of a row | Table name and key | The lock's key has the tree stamp, which differs in each run if the transaction creates the table |
| A key that another instance has announced | Available, so the program goes to the coordinator | Skipping it. An announcement has no strength, and outlasts its lock by a gossip interval |
| `NOWAIT` | A decision like `SKIP LOCKED` | A `wait_timeout` of 0, as first planned. It would apply to all locks of the program, and PL/pgSQL could not handle `lock_not_available` |
| An unavailable row on a snapshot | The coordinator lists up to 4,096 locked rows, and the trial is repeated | Listing only that row costs one round trip for each row ahead in the queue |
| A row that has changed since the snapshot | A new snapshot, as for any lock | Skipping it, as first planned, hides an unlocked row from a transaction with an old snapshot |

The first test of a function showed that `SELECT INTO` read a second row to avoid an exception, and so hid a job from the other workers. A plain `FOR UPDATE` likewise locked that row. The sink of a function now ends its query without an exception, always at the first row.

On a machine with a load average of about 200, the ledger passed at 300 payments/s with five times its share of workers and no retry. Twelve workers on four instances drained
60,000 rows, 100 to 3,000 at a time, without an error or a repeated row. At 2,000 payments/s in memory-backed storage, three alternating runs took 169, 196 and 184 µs of writer CPU per payment
with the workers, and 156, 179 and 189 µs without, setup included. One run with workers missed that rate, and so did one at 3,000/s. The load of the machine hides whether they were the cause.

## Advisory locks

| Option | Verdict |
|---|---|
| Send every program with an advisory lock to the coordinator | While instances disagree about the coordinator, two of them could grant one lock. Only pages carry announcements |
| **Lock an absent key of the catalog tree, and read its leaf** | Chosen. Exclusion, deadlocks, savepoints and loss are those of rows, and a `try` is a decision like `SKIP LOCKED`. All keys share one leaf, so their transactions do not scale over instances |
| Session-level locks under the transaction's owner | Not built. `ROLLBACK` releases without waiting, which is safe only because the next transaction has another owner |
| Session-level locks under a second owner | Not built. Every commit and every step of a schema change would have to confirm that owner, and deadlock detection would have to join the two |

A session-level lock that a membership change drops silently is worse than 0A000, so those functions are refused.

## Unique keys

An upsert through a secondary index locked only its new primary key, and a duplicate failed before it asked for any lock. Using the row's lock for duplicates
would make an INSERT wait for a mere `FOR UPDATE`, unlike PostgreSQL, so unique keys have their own. Inside a block an INSERT runs on a snapshot.
A trial run before each one would double its cost, so the session asks for the key only after 23505. Reading the executor for this also showed that rows appended in bulk ignored locks.

## The cost of skipped rows

Under saturation about 30 workers of the ledger hold locks at once. A claim loaded each of their rows before it skipped it, and the `UPDATE`, the `INSERT` and the `COMMIT` of its transaction each repeated that scan.

The planner now marks the scan of a `SKIP LOCKED` query on one unpartitioned table without volatile functions. The scan asks for each key before it loads the row: the lock table in the deciding run, and the recorded decisions in a repetition.
It only omits rows that the lock operator would drop, and that operator still takes every lock, so the objection to skipping in the scan does not apply. With a volatile function, the two kinds of run would call it for different rows.

| 512 clients, busy machine, storage in memory, one run each | Before | After |
|---|---|---|
| The claims' share of the writer; the stored calls' | 27.5%; 43.9% | 11.6%; 55.7% |
| Claims, µs per payment | 29 | 11 |
| The writer, µs per payment | 104 | 92 |

With 2,000 clients the gain is larger: 228 µs before, and 106 µs after, in a build that also has other changes. Before, many claims ran on a snapshot, probably because they exceeded the 1,024 pages
of a locking read, and locking their rows from there took a third of the writer. That path is absent from the later profile. A claim still grows with the locked rows: its lookups in the lock table are 3% of the writer at 512 clients and 10% at 2,000.

| Not built | Reason |
|---|---|
| Starting a repetition at its first claimed key | What remains of a repetition's skipped entries is about 4% of the writer. The decisions are one set for all runs of an operator, so they would need a position for each |
| Omitting the claim from the locking reads between it and `COMMIT` | A transaction that is going to fail could then see rows of two different times |
| Avoiding the runs that a sliced run makes the writer discard | Sliced runs are below 0.1% in all four profiles |
| Sequence values for locking reads | The ledger's payments are commits, which have them |

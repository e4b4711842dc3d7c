# Independent test of queues, triggers and MERGE

By a model that wrote none of these features, in one hour. Storage was in memory, on 4 to 8 cores of a machine whose load average reached 450, so no rate here measures speed.
The tester wrote the fixes of F1 to F5, and nobody else has reviewed them.

## Promises and their checks

| Promise | Checked by |
|---|---|
| Acknowledged commits survive; refused ones are absent | The history checker and the benchmark's record; own clients that record each payment |
| Reads see a prefix | The checker; snapshots that compare balances with payments, and indexes with rows |
| One site accepts writes | The checker |
| The asynchronous standby loses only a reported tail | Each lost payment is in the exports of both old sites. The reported SCN and time were not checked here |
| A committed transaction held its locks alone | The times of claims and commits of queue workers and advisory locks |
| A sequence returns no value twice | All returned values, across failovers with and without loss |
| A restore has exactly the commits up to its SCN | Aggregates of the copy equal those that a reader saw at that SCN |
| Results equal PostgreSQL 15 | About 1,300 statements on both servers, with up to four sessions |

## Finds

None lost an acknowledged commit. F1 deleted rows that the statement did not select.

| | Find | Cause | State and script in `tests/sql/scripts` |
|---|---|---|---|
| F1 | `DELETE FROM a.t WHERE EXISTS (SELECT FROM b.t WHERE b.t.id = a.t.id)` deleted every row | The binder ignored the schema of a column reference | Fixed; `qualified_columns.sql`. One form of view now fails in `pg_dump`; see [known issues](../../docs/known-issues.md) |
| F2 | The default of a parameter used the caller's time zone, sequence and even columns | Its text was bound at each call | Bound like a column's default, which refuses `current_user` and stored functions; `parameter_defaults.sql` |
| F3 | A new overload changed the result of a view | A view stores only a function's name | Now 0A000; `overloads.sql` |
| F4 | `DROP TYPE ... CASCADE` dropped unrelated overloads | All overloads shared one list of dependencies, which never shrank | One list each; a partial cascade gets 0A000; `overloads.sql` |
| F5 | `FOR UPDATE OF t` gave 42P01 outside the schema `public` | It compared the catalog key | Fixed; `locking_clauses.sql` |
| F6 | In a block, `SKIP LOCKED` in a trigger returned a locked row, and an advisory lock there held nothing | A session decides from a statement's text whether it locks | Now 0A000; rechecked, also through a function and `EXECUTE`. A plain `FOR UPDATE` there still locks only if its statement does |

Left as they are: a view on a function that returns `SETOF t` fails with 42804 after `ADD COLUMN`; `MERGE` accepts a source and a target of one name in two schemas;
`UPDATE OF` a generated column does not fire merely because the table has a `BEFORE` trigger, as it does in PostgreSQL 15.

## No find

| Test | Runs |
|---|---|
| One history with a stream 300 ms late, an instance killed with its links cut for 2 s, two receiver crashes and the destruction of the primary's storage | 5, with and without assisted shipping; 766,000 acknowledged payments. 10,000 or 20,000/s were offered, and the generator dropped 46% to 85% of them |
| `scripts/fault-mix` at an offered 6,000/s | 4 rounds, 59 faults, 13 promotions, 619,000 payments |
| Partitions, a role, a function, a sequence, large values, index builds and `ATTACH` under random faults and a seed; two restores of an encrypted backup; a forced failover and encrypted exports | 4, two of them with triggers and `MERGE`; 16 promotions. The cascade was active in one. A fifth run ended early, when its clone refused one login as not up to date; the cause was not examined |
| Queue workers with 8 to 10 forms of claim under pauses and random faults; once with claims of 12,000 rows and advisory locks | 3. Without faults no row was claimed twice and nobody got 40001 |
| Loss of the etcd majority 0 to 0.8 s after a promotion is logged, and the return of the old primary | 10. The delays do not prove that a run hit the step before the opening |
| The receiver relays redo, crashes or pauses; then a failover | 2. No counter confirmed the relay |
| A cursor over a sort of 600,000 rows on the standby, and a unique index build under writes, across a failover | 3. The failover interrupted the build in one. No counter confirmed the spill |
| A rolling upgrade with two seeds, backups by both releases, and a crash of the primary during `upgrade finalize` | 2 |
| The earlier fixes of time zones and added columns in views, and of privileges | 158 statements; F2 was found beside them. Their dumps ran only in `test_pg_dump.py` |

Not tested: real disks, object stores, `COPY` with triggers, results of `SKIP LOCKED` above 64 MiB.

## Review of tests (reading only)

| Change | Verdict |
|---|---|
| `test_overload.py` | **One check is weaker.** The calibration needed a commit within its 2 s, and now accepts a later one. The offered load is equal or higher, and the assertions of progress under overload, of evictions and of the epoch are unchanged |
| `wait_for_writable_primary` in seven files | Equal. They had assumed that a primary commits as soon as it admits sessions, which is no promise |
| `test_suite.py`: 8 connections; without a warm-up, all of pgbench's transactions count | Less load in a test of the report's format, not of a fault. **With `--warmup=0`, figures can include transactions outside the window** |
| `test_sequences.py` matches `"due":"12:30`; autovacuum is off in PostgreSQL; `test_monitoring.py` drops its table | Equal or stricter |
| `unsupported.sql`, `row_lock_test.cc` | They lose only constructs that are now implemented |
| Drain controller, contention detector, writer, etcd store, partial failures | Renames and new cases. Three of those are expected failures of known issues |
| `test_sessions.py` expects 42501 for `SELECT INTO` | Stricter: the statement is now implemented, and joins the refused ones in every form. The total rises by the two added rounds |
| Earlier: `test_expensive_queries_end_with_an_error` expects 53400 at a limit of 16 MiB | Accepted: both queries now spill, and must still end with one exact error. The default limit is not exercised |
| Earlier: the metrics test enables `client_tls` | Stricter: the certificate's metric exists only then, and the dashboard is checked too |
| Earlier: `PipelineWithAFailureUsesEachValueOnce` allows a gap | Accepted: gaps after a failure are documented. It still requires the exact rows, and that the failed call's value is not used again |

## Later changes (reading only)

No history above ran on these. Reading found no wrong answer.

| Change | Why it is safe |
|---|---|
| The cache of the page table | Both statements that remove pages clear it, and no entry is replaced |
| Two descents for a group of keys | They give only hints. `TreeStore` checks the tree, the key at the hinted index and the fences |
| Inline key lists | The values point into a buffer of an object that cannot move |
| `SELECT INTO` ends at its first row | `STRICT` still reads a second row, and a write still runs to its end |
| Hidden notices | The filter receives whole messages, and removes only notices |

## Review of promises

`docs/guarantees.md` against 0.6.0: promises 1 to 4 are not weaker, and row locks and sequences are new. The [previous review](independent-test-of-0.7.0.md#review-of-promises) still applies:
there is one new assumption (one storage service for each site), and forcing the distant site needs more than an etcd majority. 55P03 is a further answer that means "not committed".
The file has not changed with the features tested here. But the promise on row locks does not cover `FOR UPDATE` in a trigger whose statement takes no lock (F6).

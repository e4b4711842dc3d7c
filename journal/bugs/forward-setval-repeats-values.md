# A forward `setval` repeated values

**Found by** a model that checked the manual against the product. Session A begins a transaction and reads a table. Session B runs `setval('s', 5000)` and gets 5001. A then takes 6,000 values, 5001 among them, and commits.

**Cause.** `setval` starts a new numbering. A transaction with an older snapshot kept reserving blocks in the earlier one, which has no upper bound. Only a write was refused at its commit.

## First fix

A reservation reported that another numbering had taken the name of its sequence, and `nextval` on a snapshot then got 40001. A tester, a model, found three cases that this missed:
a block that the instance had reserved before the `setval`, a later rename, and two calls beside a schema change of the old transaction. A block that only inserts also got a needless 40001.

The cause of all three was that the writer had to guess. It saw a transaction only when a block ran out, and without its snapshot could not tell a removed numbering from an uncommitted one.

## Second fix

The session has the snapshot, so it decides, in `NumberingCheck`: a numbering is removed if the snapshot's committed catalog has its identifier and the current catalog does not.
It checks once per sequence between two responses, and again after each reservation that has found no definition, which ends a long statement.

| Case | Cost |
|---|---|
| A deferred write, or a snapshot that was opened for this request | None |
| The catalog is unchanged | One validated read of the page with the catalog version |
| Any schema change has committed since the snapshot | A second snapshot, and two lookups of the sequence |

A tester, a model, measured `nextval` in a later round trip of a block, on a loaded machine. With 8 pgbench clients (a read, `nextval` with `CACHE 1000`, an insert) it went from 2.5 ms to 5.3 and 6.4 ms.
With one client it went from 0.26 ms to 0.73 ms, and to 1.9 ms after an unrelated schema change.

`nextval` of a sequence that was dropped after the snapshot now gets 40001 too. It continued before; PostgreSQL gives 42P01 or delays the `DROP`.

| Option | Why not |
|---|---|
| Serve the old snapshot from the new numbering | An outdated cached plan would take the first new value and leave a gap, so the next insert after `setval(s, 100)` could get 102 |
| Fail the reservation itself | A statement with an outdated plan must reach the writer, which is what replaces that plan |
| Refuse only values beyond the start of the new numbering | After two calls of `setval`, the start of the first is no longer stored |
| Store the successor of each numbering | A new catalog row, and the values of a reserved block would still need the check |
| Let `setval` wait until every instance has dropped its block | A new message, and a wait for each sequence of a restore |

## A failed exception for writes without `RETURNING`

The second fix skipped the check for such a write, because its commit takes new values, and gets 40001 if a result has shown the old ones. A tester, a model, showed that results reach the client before that commit:
after the usual `setval(max(id))`, an older block's insert got 23505, which no client retries, and `currval` returned a value that another session had too. The row count of `ON CONFLICT` and a trigger's notice depend on the value as well.

Every `nextval` on a snapshot is now checked. The check also precedes the update of `currval` and `lastval`, which otherwise showed the refused value after a rollback.
Postponing it until an error or a `currval` would miss row counts, notices and later reads. A complete list of such results covers nearly every statement but `COMMIT`.

**Cost.** An insert in a later round trip of a block pays for the check as `nextval` does. With one client, one instance and memory-backed storage on a loaded machine, its median was 0.23 to 0.27 ms before and 0.24 to 0.28 ms after, in three alternating runs.
Concurrent inserts were not measured; expect the tester's figures above.

**Open.** A block that only inserts again gets 40001 after another session's `setval`: `test_inserts_without_returning_commit_beside_a_setval` is expected to fail. A wrong answer is worse.

## Tests

`tests/sql/test_sequence_sessions.py`, the tests of `SequenceTest` with `OldSnapshot` or `RemovedNumbering` in their names, and `test_old_snapshot_takes_no_value_of_a_replaced_numbering`.
The case `drop` replaces `test_old_snapshot_does_not_restart_a_dropped_sequence`, which required further values: it allows none, so none can repeat.

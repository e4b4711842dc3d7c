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
| A write without `RETURNING` | None. Its commit takes new values, and gets 40001 if a result has shown the old ones |
| The catalog is unchanged | One validated read of the page with the catalog version |
| Any schema change has committed since the snapshot | A second snapshot, and two lookups of the sequence |

`nextval` of a sequence that was dropped after the snapshot now gets 40001 too. It continued before; PostgreSQL gives 42P01 or delays the `DROP`.

| Option | Why not |
|---|---|
| Serve the old snapshot from the new numbering | An outdated cached plan would take the first new value and leave a gap, so the next insert after `setval(s, 100)` could get 102 |
| Fail the reservation itself | A statement with an outdated plan must reach the writer, which is what replaces that plan |
| Refuse only values beyond the start of the new numbering | After two calls of `setval`, the start of the first is no longer stored |
| Store the successor of each numbering | A new catalog row, and the values of a reserved block would still need the check |
| Let `setval` wait until every instance has dropped its block | A new message, and a wait for each sequence of a restore |

**Tests.** `tests/sql/test_sequence_sessions.py`, the tests of `SequenceTest` with `OldSnapshot` or `RemovedNumbering` in their names, and `test_old_snapshot_takes_no_value_of_a_replaced_numbering`.
The case `drop` replaces `test_old_snapshot_does_not_restart_a_dropped_sequence`, which required further values: it allows none, so none can repeat.

# A forward `setval` repeated values

**Found by** a model that checked the manual against the product. Session A begins a transaction and reads a table. Session B runs `setval('s', 5000)` and gets 5001. A then takes 6,000 values, 5001 among them, and commits.

**Cause.** `setval` starts a new numbering. A transaction with an older snapshot kept reserving blocks in the earlier one, which has no upper bound. Only a write was refused at its commit.

**Fix.** A reservation reports that its numbering has been replaced, and `nextval` on a snapshot then gets 40001. A transaction of one round trip repeats by itself.

| Option | Why not |
|---|---|
| Serve the old snapshot from the new numbering | An outdated cached plan would take the first new value and leave a gap, so the next insert after `setval(s, 100)` could get 102 |
| Fail the reservation itself | A statement with an outdated plan must reach the writer, which is what replaces that plan |
| Refuse only values beyond the start of the new numbering | After two calls of `setval`, the start of the first is no longer stored |

**Open.** A tester, a model, found three remaining cases: a block that the instance had reserved before the `setval`, a later rename, and two calls beside a schema change of the old transaction.
It also found a cost, which stays because repeated values are worse: a block that only inserts now gets 40001, where its commit took new values before.

**Tests.** `OldSnapshotTakesNoValueAfterASetval` and `test_old_snapshot_takes_no_value_of_a_replaced_numbering`. The second replaces a case that required the old numbering to continue, which was the bug; PostgreSQL continues at the new value.

# A commit omitted a check, or failed without need

**Found by** a model's independent test of 0.7.0.

| Symptom | Cause | Fix |
|---|---|---|
| `COPY` beside a change of an enum stored rows that no lookup found | Its batch had the positions of the snapshot | The execution resolves each label again. Comparing the labels instead would fail a `COPY` after any `ADD VALUE` |
| Write skew through `SET CONSTRAINTS ALL IMMEDIATE` and `ROLLBACK TO` | Nothing logged its outcome | The commit repeats the checks, also inside a rolled-back range |
| A pipelined transaction with an orphan committed | The end of a transaction in a group was a change of `now()` | Each statement has the index of its transaction |
| One round trip with a cursor got 40001 | `DECLARE` and `FETCH` sent their output | Only a cursor `WITH HOLD` does |
| A call got 0A000 forever after its function began to change the schema | The session trusted a recent plan | The writer sends such a call to a snapshot, which renews the plan |
| A row that a trigger or `ON CONFLICT ... WHERE` skipped was not locked | The lock was recorded after the change | It is recorded for a skipped row too |
| `FOR UPDATE` in a `WITH` item locked only the rows that the outer query kept | The item was inlined | It is materialized, as in PostgreSQL |
| `FOR UPDATE` in a trigger, or in a function that was replaced after `PREPARE`, locked nothing | Only the text of a statement decided whether it locks | Its plan decides too |
| After `FOR UPDATE`, a lookup read a table that a newer one shadowed | It ran on the locked row with a cached plan | A table outside the first schema of the search path needs a locking read |

**Cost.** In a block, a write whose trigger locks or writes runs twice on the snapshot, the first time to find its locks. Transactions of one round trip do not.
A trigger of a `COPY` or of a referential action still locks only at `COMMIT`.

**Tests.** `CommitVerificationTest`, `ChecksDeferredKeysBetweenTransactionsWithEqualTimes`, `RowsThatAStatementSkipsOrFiltersOutAreLocked` and `LockingClauseOfATriggerLocksItsRowsAndNoOthers`.

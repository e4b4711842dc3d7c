# SKIP LOCKED in a transaction block hid errors

**Found by** an independent test against PostgreSQL. After `BEGIN`, a `SKIP LOCKED` query with a bad value in its third row returned two rows and no error.
An `UPDATE` over it committed those two, and an `EXCEPTION` handler did not run.

**Cause.** The run that takes the locks records the rows that it gets, and leaves its error to the next run. That run stopped at the last recorded row, and
did not load the others. Both shortcuts assumed that evaluating an unclaimed row has no effect. The same assumption failed in three more ways:

| Symptom | Fix |
|---|---|
| The hidden error | `LockDecisions` records that the input of the clause has failed, and later runs then use neither shortcut |
| A writing function in the filter or the select list ran only up to the last claimed row | A filter with a volatile or stored function never stops early. The select list does so only if no skipped row followed the last claimed one |
| A `STABLE` function that raised a notice for such a row gave 40001 on every attempt | The same |
| The error of a row that another transaction had locked was hidden, also without a block | The scan omits locked rows only if no expression calls a function for each row |

Never stopping early was rejected: the commit would call the select list's function for the rows that a producer has added since.

**Cost.** Not measured. A claim with such a call loads the rows that it skips. The ledger's claim has none, and keeps both shortcuts.

**Tests.** `SkipLockedTest.ErrorOfARowIsReportedWhetherOrNotItIsLocked` and `CommitRepeatsTheHandledErrorsAndSideEffectsOfUnclaimedRows`; `tests/sql/scripts/locking_clauses.sql`.

# After four 40001, an unrelated transaction waited 5 s

**Found by** a tester, a model.

**Symptom.** After four consecutive 40001, the next transaction of the connection waited 5.2 s for a row that another one had locked. It did so also with `NOWAIT`, and if it read only another table.

**Cause.** The first statement of a [retry](retry-starves-behind-row-locks.md) reserves the rows of the failed attempts, and waits up to 5 s for them. The session took every next transaction for a retry.

**Fix.** It waits that long only if its first statement has the text of the last failed attempt's. Otherwise it waits at most 100 ms. Once an attempt after the first has `NOWAIT` or `SKIP LOCKED`, nothing is reserved before the first statement.

**Limits.** A transaction with the same first statement and other parameters still counts as a retry. One whose first statement has another text in each attempt gets its reservations only if they are free within 100 ms.

**Tests.** `OtherTransactionDoesNotWaitForTheRowsOfTheFailedOne` and `NoWaitDoesNotWaitForTheRowsOfTheFailedOne` took 5 s without the fix.

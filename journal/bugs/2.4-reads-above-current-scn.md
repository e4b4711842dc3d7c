# 2.4: a transaction read above its current_scn()

Found by the transactions, clients and SQL testers, all models.

- **Symptom.** After `SELECT current_scn()`, `FOR UPDATE` returned a later commit, and `current_scn()` changed.
- **Cause.** A statement without a table is not logged, so nothing kept a preview from replacing the snapshot.
- **Fix.** The snapshot records that `current_scn()` or `wait_for_scn()` has revealed its SCN, and later rounds do not defer. That also covers statements
  that arrive together with `COMMIT`, which ran on current pages.
- **Test.** `IsolationTest.RevealedScnHoldsForLockingReadsAndTheLastRound`.
- **Cost.** The last round of such a transaction runs twice, and can get 40001.

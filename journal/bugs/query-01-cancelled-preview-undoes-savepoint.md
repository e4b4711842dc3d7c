# A cancelled preview undid the savepoint commands before its statement

Found by the tester of the SQL of 0.5.0, a model.

- **Symptom.** `RELEASE s; SAVEPOINT s; SELECT ... FOR UPDATE` got 57014. `ROLLBACK TO s` then went to the older `s`, and `COMMIT` acknowledged half a transfer.
- **Cause.** The error answered the first step of the round, so the session restored the savepoints from before it.
- **Fix.** Inside a savepoint, the round is repeated on the snapshot, and the error is raised at the first statement that reserves rows.
- **The same tester's second find.** A `SAVEPOINT` behind the failed statement of a commit survived, so skipped statements could commit. A failure outside a
  savepoint now ends all later ones.
- **Tests.** `AtomicityTest.CancelledPreviewKeepsTheStepsBeforeItsStatement` and `SavepointAfterFailedStatementIsSkipped`. Each fails with its fix reverted.
- **Cost.** The error waits until the earlier statements of its round have run on the snapshot.

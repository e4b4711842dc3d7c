# 2.1: two states after SET TRANSACTION READ ONLY

Found by the transactions, clients and SQL testers, all models.

- **Symptom.** After `FOR UPDATE` and `SET TRANSACTION READ ONLY`, a transaction read half of a transfer and committed.
- **Cause.** Bind cleared the statement log of a transaction that could no longer write. The next snapshot then verified an empty log.
- **Fix.** Both callers of `clear_program` ask `Transaction::needs_statement_log`, which also holds until a preview has been verified on a snapshot.
- **The same mistake elsewhere.** After a preview, Parse described a statement, or reported 42P01, from a new snapshot without that verification.
  `plan_on_snapshot` now verifies first, and a planning error inside a savepoint pins the snapshot.
- **Tests.** `IsolationTest.ReadOnlyModeKeepsPreviewedResultsForVerification` and `ParseAfterPreviewDoesNotRevealLaterSchema`.
- **Cost.** After a preview, a round trip with only a Parse repeats the earlier statements on a snapshot.

# 2.3: a transaction missed its own write around a TRUNCATE

Found by the transactions and SQL testers, both models.

- **Symptom.** `SELECT ... FOR UPDATE` did not return the row that its transaction had inserted or updated.
- **Cause.** A preview omitted earlier one-row writes that seemed unrelated, and compared the trees of cached plans of different ages for that.
- **Fix.** `preview_reduction` is deleted. Comparing table names would not have been enough: the row count of an omitted write is a result too, so even
  without DDL a transaction could get `DELETE 1` from before a transfer and a balance from after it.
- **Tests.** `IsolationTest.PreviewSeesOwnInsertAfterTruncate` and `PreviewVerifiesRowCountsOfEarlierWrites`. `ReservationTest.PreviewRepeatsAllEarlierWrites`
  replaces a test that required the omission.
- **Cost.** A preview also waits until the latest change of each leaf that the transaction has written is protected: at most one commit latency per preview.

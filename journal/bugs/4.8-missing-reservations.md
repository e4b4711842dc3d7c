# 4.8: FOR UPDATE reserved nothing before a Flush, or in a range with a long row

Found by the transactions and SQL testers, both models.

- **Symptom.** In psycopg's pipeline mode most `FOR UPDATE` transactions got 40001. A writer did not wait for a range that had a row above 1 KiB.
- **Cause.** Only Sync ran a preview. A statement counted as a range scan only if it accessed no row by key, which overflow rows, index scans and UPDATEs do.
- **Fix.** Flush, and a Query behind extended messages, end the round like Sync. A statement that reads a leaf before any access by key reserves the leaves of that tree.
- **Tests.** `ReservationTest.LockingReadReservesItsRowBeforeFlush` and `RangeIsReservedAlthoughItsRowsAreReadByKey`.
- **Cost.** None.

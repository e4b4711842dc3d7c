# Bug 4.9: 08007 for a committed transaction with a large result

| | |
|---|---|
| Found by | The histories tester, a model |
| Symptom | After its executor died, a forwarded upsert with 50 KB of `RETURNING` rows got 08007 |
| Cause | A receipt omitted an output above 32 KiB |
| Fix | A receipt holds the whole output |
| Test | `ReceiptsTest.ReceiptHoldsALargeOutput` failed without the fix |
| Cost | The whole result of a forwarded commit is written to redo and shipped. Only the epoch that wrote a receipt reads it, so stored data is unaffected |

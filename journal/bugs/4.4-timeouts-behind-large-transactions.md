# Bug 4.4: 57P03 behind a large transaction

| | |
|---|---|
| Found by | The transactions and histories testers, both models. The deadline during page fetches was a lead from reading the code |
| Symptom | A transaction that waited for a large one on another instance was refused after 10 s. One that waited past the reference horizon could not read its own value |
| Cause | A long run extended only the deadlines on its own instance, and fetching pages extended none. Expired values were detected only after a complete run |
| Fix | A long run reports its progress to the other writers once per second. Each arriving page extends a sliced transaction's deadline. A failed value read after the horizon makes the session submit the values inside the program |
| Tests | `LargeTransactionTest.RemoteWaitersOutlastALongRun`, `ArrivingPagesExtendTheDeadlineOfASlicedTransaction` and `FailedValueReadAfterTheHorizonReportsExpiredValues` failed without the fix |
| Cost | One new message in the unreleased wire version 4. While a long run advances, no wait for a page transfer times out, whichever instance holds the page |

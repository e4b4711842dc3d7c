# A transient error after a very large result gave 40001

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | One round trip fetched over 64 MiB in parts, and a later statement failed depending on a contended row. 6 to 10 of 25 such transactions got 40001 |
| Cause | To send the discarded rows before the error, the round was repeated on a new snapshot. If the error did not recur there, it had sent its rows before the commit |
| Fix | After an error that depends on data, the repetition uses the same snapshot |
| Test | `ErrorAfterDiscardedRowsRecursInTheRepetition` |
| Cost | That snapshot stays open during the repetition |

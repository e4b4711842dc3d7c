# A new default or check gave open transactions 40001

| | |
|---|---|
| Found by | The history tester, a model |
| Symptom | `SET DEFAULT gen_random_uuid()` between an INSERT and its COMMIT gave 40001, although no result had changed |
| Cause | A verified statement had a random seed only if its old plan needed one |
| Fix | It gets one like a reported statement |
| Test | `RetryTest.NewRandomDefaultIsNoConflict` |
| Cost | One block of the random generator for each verified statement that is not precomputed |

The clients tester, a model, found the same for a new CHECK that names a time zone, whose rules the statement had not recorded. The writer now reports the name,
and the session resolves it and commits again, for up to 16 zones. `RetryTest.NewCheckWithZoneNameIsNoConflict` shows it.

# An expiry kept only an abandoned series

| | |
|---|---|
| Found by | The tester of the fixes, a model |
| Symptom | After a forced promotion, `--expire` deleted the last complete backup of the current history |
| Cause | The newest restorable series, which an expiry keeps, could be an abandoned one |
| Fix | Abandoned series do not count for that rule |
| Test | `ExpiryKeepsTheSeriesBeforeAnAbandonedOne` |
| Cost | Nothing expires while only abandoned series are restorable |

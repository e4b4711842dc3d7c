# An online CHECK with now() reported a false violation

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | `VALIDATE CONSTRAINT` of `CHECK (updated_at <= now())` always failed with 23514 while a client set `updated_at = now()` |
| Cause | Each step read current rows, but evaluated `now()` as the start of the statement |
| Fix | A row that fails at that time is checked again with the clock of the instance that executes the step. A time taken by the session would precede the writes that commit while the step is queued, and using only the later time would reject rows that expire during `CHECK (expires_at > now())` |
| Test | `CheckOnNowAcceptsRowsFromAfterTheStart`, `CheckOnNowAcceptsLaterRowsInItsFirstBatch` |
| Failed attempt | The first version omitted the batch that the statement itself checks. The query tester, a model, found that |
| Cost | As in any statement, a row from an instance whose clock is ahead can violate such a check until the other clocks reach its time |

# COMMIT did not verify an input error of COPY

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | A `COPY FROM` got 22001 inside a savepoint. After `ROLLBACK TO` and a write, `COMMIT` succeeded although another session had widened the column, so no serial order existed |
| Cause | Only errors of the executor were logged, not those of `CopyParser`. A Parse message in the same transaction hid this, because it logs the signature |
| Fix | Inside a savepoint, a `COPY FROM` logs its signature before it reads any data. Its result replaces that entry |
| Test | `SavepointTest.CopyInputErrorIsVerified`, for a simple query and for a statement that was prepared earlier |
| Cost | Any concurrent change of those columns gives 40001, even if the input would still be invalid |

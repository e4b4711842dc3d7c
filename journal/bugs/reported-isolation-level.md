# The server reported an isolation level that it did not provide

| | |
|---|---|
| Symptom | After `BEGIN ISOLATION LEVEL READ COMMITTED`, `SHOW transaction_isolation` said so, but a second statement missed a commit that preceded it |
| Cause | Every level runs as serializable, on one snapshot, while `SHOW` returned the request |
| Options | A real READ COMMITTED would need a snapshot per statement and a commit that does not verify results, which gives up the serializable history. Refusing the level would break drivers that request it by default |
| Fix | `Transaction::get_setting`, behind `SHOW`, `current_setting`, `set_config` and `pg_settings`, returns `serializable`. The request is kept only for PostgreSQL's 25001 after the first query. Setting the reported level is always allowed, because pools restore what they have read |
| Tests | `EveryRequestedIsolationLevelIsReportedAsSerializable`, `RequestedIsolationLevelIsFixedByTheFirstQuery`. `JdbcChecks` asserted the old answer, and now asserts the new one |

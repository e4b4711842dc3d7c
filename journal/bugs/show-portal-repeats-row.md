# A completed SHOW portal returned its row again

| | |
|---|---|
| Found by | The tester of the latest fixes, a model |
| Symptom | Each Execute of the portal returned the row. PostgreSQL returns it once |
| Cause | A portal without a plan was never marked as finished |
| Fix | A finished portal replaces it, which a rewind undoes |
| Test | `IsolationTest.ShowPortalReturnsItsRowOnce` |
| Later | The portals of other commands, such as `SET` and `SAVEPOINT`, ran again too. They now give 55000 (`PortalOfACommandRunsOnce`). `BEGIN` still only warns, because marking its portal would cost every payment an allocation |

# A deferred MATCH FULL key refused a partly NULL row at once

| | |
|---|---|
| Found by | A tester, a model, by comparison with PostgreSQL 15. 0.7.0 has it too |
| Symptom | With `MATCH FULL INITIALLY DEFERRED`, `INSERT ... VALUES (1, NULL)` got 23503, although the transaction could still complete the key |
| Cause | `ReferenceQueue::record_change` threw for such a row. Only a missing parent row reached the code that knows the mode |
| Fix | For a deferrable key, a partly NULL value is queued and counts as one without a parent row. The check looks for a remaining child row with `IS NULL` for those columns |
| Test | `tests/sql/scripts/deferred_match_full.sql` |
| Cost | Each such row costs a query of the child table at the commit, which is a scan unless an index starts with the referencing columns |

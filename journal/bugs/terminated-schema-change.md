# A terminated schema change kept its constraint

**Found by** the SQL tester, a model: after `pg_terminate_backend` of an online `SET NOT NULL`, valid inserts failed for another 10 to 22 s.

**Cause.** The session's termination skipped the abort, so only the collector removed the pending change.

**Fix.** The session aborts the change before it ends.

**Test.** `test_a_terminated_session_removes_its_pending_constraint`.

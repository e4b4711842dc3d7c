# A refused `failover --storage-off` kept a restarted standby from granting

**Found by** a tester, a model.

**Symptom.** etcd had no majority, the standby's storage had stopped, and `failover --to c --storage-off b` was refused. When that storage returned, the primary committed nothing until etcd did.

**Cause.** The agent reset its [promotion age](../../src/cluster/control/README.md#restarted-grantor) when it received the statement, not when it accepted it. That age then never reached back to the primary's last grant.

**Fix.** Only an accepted statement resets the age. A statement rests on polls from the first of its repeated requests, so the age is also zero for as long as a further request can continue that series, which is 1 s.
A request with other sites in `--storage-off` now starts a new series, as one with another `--sites-off` did.

**Rejected.** Resetting the age only at the acceptance. The primary could confirm the new process between the poll and the acceptance, and the promotion would not meet that process.

**Test.** `RefusedStatementDoesNotPreventTheConfirmationOfARestartedStandby`. On real processes, a commit followed the restart after 1.1 s, and before the fix not within 12 s.

**Cost.** A dry run with a statement now delays a confirmation by 1 s too.

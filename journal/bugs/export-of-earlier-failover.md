# `rejoin` copied the export of an earlier failover

**Found by** the backup tester, a model.

**Symptom.** Site a had rejoined automatically. Later the city was lost and c was promoted, which dropped nothing on a. `rejoin a --export` still reported the transaction of the first failover.

**Cause.** A standby carried `export_file` into every later epoch.

**Fix.** It forgets the file when it follows a failover for which it has exported nothing. Restarts and switchovers keep it.

**Test.** `RejoinTest.LaterFailoverDoesNotInheritTheExportFile`.

**Cost.** `status` no longer names the earlier file, which stays on the disk.

# 3.16: `switchover` accepted a target that could not commit

**Found by** the tester of leads, a model. The apply lag was a lead from reading.

**Symptom.** A switchover to a site with a full disk succeeded, and every commit then failed with 57P03.

**Cause.** `check_switchover` and `check_new_synchronous_standby` read neither `is_disk_full` nor the state of apply, although `status` reported both.

**Fix.** Both refuse a full disk. Both commands wait for the condition that failover readiness uses for apply: the data files answer, and apply is at most 1 s behind the redo.

That first took a silent applier for a healthy one, as the failover tester, a model, showed. The commands now also wait while the applier does not answer or every instance has stalled
(`SiteWhoseOnlyInstanceHasStalledGetsNoRole`).

**Tests.** `RoleRulesTest.SiteWithAFullDiskGetsNoRole` and `RoleCommandsTest.SiteWithHangingDataFilesGetsNoRole`.

**Cost.** A switchover first collects the status, which takes 0.8 s while some process is silent. Commits continue meanwhile.

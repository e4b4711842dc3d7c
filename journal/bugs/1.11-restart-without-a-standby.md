# 1.11: a degraded primary on an old disk restarted as lossless

**Found by** the roles tester, a model.

**Symptom.** Maximum availability was degraded, so 50 commits were only on a and c. Site a returned with an older disk and reached only b. It opened without the commits, and `history` reported no loss.

**Cause.** When commits waited for no standby, `check_primary_verification` accepted a comparison with any one of them. The same gap existed after a degradation had ended and before the
standby had passed its barrier, and in a cluster that was created without a synchronous standby.

**Fix.** In all three states the restart needs every site. A cluster whose file lists only one site needs none; it used to wait for the standby that its record still named.

**Rejected.** Opening with a report of a possible loss keeps the site available, but drops acknowledged commits without the operator's consent.

**Tests.** `restart_rules_test.cc` and `RoleCommandsTest.OldPrimaryDiskWaitsForEveryStandbyUnderMaximumPerformance`.

**Cost.** Availability: in those states, a restart of the primary's storage while a standby is down needs that standby or `failover --accept-data-loss`. Nothing on a disk
shows whether it is old, and the missing standby may have received redo until the restart, so no rule can open the site safely.

# 1.12: `status` and the dry run understated a loss

**Found by** the roles tester and the operations tester, both models. The case of a detached record was a lead from reading.

**Symptom.** With two old disks and c down, `holds_all_commits` was true and the dry run promised no loss; the failover then lost 40 of 50 rows. With a forked history, the dry run omitted the
branch that the failover dropped.

**Cause.** Three places each combined their own subset of the checks. Only the coordinator asked whether the record was current and added the loss of forks.

**Fix.** `check_lossless_promotion` gives the verdict to `status`, to manual and automatic failovers and to the restart. The dry run is now a request to the target's coordinator, which plans the
promotion with the code and the evidence of the real one, and returns the epoch without storing it. Both get the forks that only the command can see.

The failover tester, a model, then found two places that still had their own logic. The dry run answered locally for a primary whose storage was open, also if it had been deposed unnoticed. The line `Would lose`
started at the watermark even with a fork. Both now use the shared code (`DryRunOnAnIsolatedOldPrimaryReportsALoss`, `LossStartsWhereTheHistoryHasForked`).

**Tests.** `RoleCommandsTest.DryRunReports*`, and the three `StatusSummaryTest` cases about `holds_all_commits`.

**Cost.** Directly after the loss of etcd's majority, a dry run waits up to 3 s until the target has noticed it, as the failover does. There is one new message.

# 2.12 and 5.5: "accepting commits" while apply could not serve them

**Found by** the stress tester, a model, and by simulator seeds 42121572 and 42621095.

**Symptom.** The primary's applier needed minutes for its first commit point. Every commit timed out waiting for pages, and `status` listed no problem.

**Cause.** `status` relied on the writer's admission, which does not know whether the applier can serve pages.

**Fix.** The state is unknown, with the reason, while the primary's applier has no commit point, its instance has stalled, or its data files do not answer. It is not false, because a commit on cached pages can
succeed. `Protected yes` now also requires that the standby is not empty.

**Tests.** `StatusSummaryTest.CommitsAreUnknownWhileThePrimaryCannotServePages` and `EmptyStandbyProtectsNothing`. The stalled standby of 5.5 was [already fixed](../decisions/status-reports.md).
`PartialFailureTest.StatusPromisesNoCommitsAfterAFailoverToAStalledStandby` covers it, and fails when that check is removed.

**Cost.** `accepts_commits` is null for a moment after the primary's applier has changed.

# A standby with a damaged page cancelled its own promotion for ever

**Found by** a model's independent test of the fix in [repairs-that-never-ended.md](repairs-that-never-ended.md). Site b had one damaged page whose version c had not applied, and the primary was lost.
Site b started and cancelled a failover every second. `failover --accept-data-loss`, which worked in 0.7.0, was cancelled too, because it was now planned as lossless.

**Cause.** `plan_recovery` judges the target for `status`, the command and the automatic failover from the statuses of all sites. The promotion runs it again with the fenced sites only,
and chose those by a rule of its own. The earlier fix made the plan depend on an intact standby, which that rule did not know. Its unit test passed all statuses, and no test ran the promotion.

**Fix.** The plan names its repair sources, and `list_consulted_sites`, beside it, names every site on which the verdict rests. The fixture of the role rules now repeats each successful plan with only those statuses,
so the next dependency that is not listed fails its own unit test. `status` also says that a seed needs an open primary when the primary is known to be down.

**Rejected.** Adding the polled statuses to the fenced ones before the second plan: the tails of an unfenced site are not final, and the comparison of disks would have trusted them.

**Not the same cause.** The two stalls in an etcd outage (a pending switchover, and write grants over a late link) judge no candidate, and remain open.

**Cost.** The promotion of a damaged standby fences the intact standbys first, which takes one round trip to each.

**Tests.** `test_standby_with_a_corrupt_page_is_promoted_and_then_repaired`; `RoleRulesTest.StandbyWithACorruptPageIsEligibleIfAnotherStandbyIsIntact`.

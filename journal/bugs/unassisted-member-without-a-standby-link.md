# One failed standby link stopped a primary without assisted shipping

**Found by** the model that worked on [partitions of the primary](partition-evicts-the-standby-link.md).

**Symptom.** With `assisted_shipping` off, a member that reached its peers but no standby refused commits for as long as the fault lasted. In 7 of 8 seeds, its peer's commits got 08007 or 57P03 too, or hung.

**Cause.** Storage keeps such a member because its peers can ship for it, and the setting removed those routes. Its stream was never protected, nor was anything that depended on it.

**Fix.** The setting now applies only to a link that works, however late. When no own route to the synchronous standby has carried a probe or redo for 0.6 s, the shipper adds the routes through its peers. It removes them at the first answer on an own route.

**Rejected.** Evicting the member also makes a peer ship its stream. It would end that instance's sessions too, and need the setting in storage's health reports, which is a change of the wire format.

**Tests.** `MemberWithoutAStandbyLinkCommitsOrLeavesWithoutAssistedShipping`, `FailedLinkOfOneMemberCausesNoDegradationWithoutAssistedShipping` and `UsesAPeerOnlyUntilTheFailedLinkAnswers` fail without it. `KeepsALateAndCongestedLink` checks that the setting still applies.

**Changed tests.** Some tests used this bug to keep one stream from the synchronous standby. `ForcedCutTest` and `StandbyBeforeItsBarrierGetsOnlyDurableFrames` now cut the relay too. `test_report_lists_the_protected_commit_that_follows_a_lost_one` sends a large row over a slow link instead of cutting it. Their assertions are the same.

**Cost.** With the setting off, a peer's link can carry a second stream during such a fault. An asynchronous standby still falls behind while one instance cannot reach it.

# 5.1: two open seeds, and two fixes without a test

**Found by** the [simulator](../measurements/simulation-runs.md#open-failures). Both seeds reproduce at `ce4c048`, and pass there with the new advice, ranking and check below.

**91300395.** The record named b as the primary, and b had no complete copy. Only a primary's coordinator advised a forced promotion, and it runs no step on an empty site. `status` now gives that
advice itself once every site answers. Its advice to seed also says when the primary must first be opened or repaired. Tests: `RoleCommandsTest.StatusAdvisesAPromotionWhenThePrimaryHasNoCopy`
and `StatusSummaryTest.AdviceToSeedNamesWhatThePrimaryLacks`.

**90150578** had two causes. The new primary preferred the old one, whose disk hung, to c, which lagged. A failed primary that has not followed the epoch now ranks below a lagging site
(`LaggingSiteIsPreferredToTheFailedPrimary`). The cost is a wait for that backlog if the old primary is in fact healthy, until it has followed.
The check was wrong too: it required a commit within 2.5 s although c was still seconds behind from earlier faults, a state that `status` calls not ready. It now allows 20 s more, but only if a site that lagged before the fault has become the synchronous standby.

**The fixes without a test.** `RejoinTest.DistantOldPrimaryCountsAsStableDespiteItsLag` and `RoleCommandsTest.ProtectionChangeWaitsUntilTheStandbyHasFollowedASwitchover` each fail in 8 of 8 seeds
when their fix is removed.

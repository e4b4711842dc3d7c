# A slow link to storage stopped commits without end

**Found by** the history tester, a model, in three forms.

**Symptom.** With a round trip of 230 to 600 ms between the standby's receiver and its storage, all commits got 57P03 for as long as it lasted. With the same on all links of the primary's storage, no failover
happened. With it on the third site, `status` said "Failover ready", but nothing committed after one. A cut of the same links cost 2 s.

**Cause.** A membership lease of 200 ms counts from its request, so each had expired on arrival. Both ends saw regular messages, and so no failure.

**Fix.** After 650 ms of only late responses, an instance leaves the site and treats storage as failed, which also releases its write lease. It probes, and joins 1 s after the last late response.
A response counts as late only if the instance's own timer kept running meanwhile, so that waiting for a core evicts nobody.

**Tests.** `ReceiverLeavesOnceWhileItsLinkToStorageIsSlow` and `StandbyTakesOverWhileAllLinksToThePrimaryStorageAreSlow` fail without it.

**Cost.** Such a link on a site with one instance now stops that site's redo, like a cut.

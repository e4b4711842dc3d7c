# The result of a seed depended on the speed of the machine

**Found by** CI: seed 1 of `SitesOffTest.InterruptedPromotionOpensOnlyAfterTheThirdSiteHasLearnedOfIt` ended with "CPU time limit exceeded". The same seed passed in 96 to 105 CPU seconds elsewhere. The limit was 120.

**Cause.** The limit exists to end a run that never would. This run does end, after 2.7 million events and about 40 simulated seconds. It draws the heaviest workload, and two sites rejoin under it.
Seed 0 of the same test takes 2 s. The profile is flat; the largest item is the clients' scans of all payments, at 23%. So a deterministic run passed or failed by the machine's load.

**Wrong guess.** `malloc` has a sixth of the profile, but mimalloc saved nothing: 64.7 against 66.0 CPU seconds for 12 seeds.

**Fix.** Two limits replace it, each with a test. A run may have 6 million events, and 60 CPU seconds for any 4,096 of them.
Over the 2,424 runs of the simulator's tests, 120 CPU seconds were 6.7 million events on average. Per event, the runs cost from under 10 to 230 µs, so the new limit is stricter for cheap events and looser for expensive ones.

**Limit.** Code that becomes slower without more events no longer fails a simulator test. That is a benchmark's job.

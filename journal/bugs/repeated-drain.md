# A longer path was drained twice

**Found by** the simulator, in seed 0 of `DistantOldPrimaryCountsAsStableDespiteItsLag`.

**Symptom.** A distant old primary counted as stable late. Its link paused twice, 2.5 s apart, and each pause restarted the stable period.

**Cause.** The period that starts a drain also sets `congested_rate_`, which makes the shipper take part in the next common drain. The first drain showed that the delay was a longer path, 145 ms instead of 32 ms, but left that value set. A trace shows no delayed period between the two drains.

**Fix.** A completed drain clears the value. A real queue sets it again within one period.

**Tests.** That test is a normal test again, and passes 60 seeds. `SendWindowTest.LongerPathCausesOnlyOneDrain` fails without the fix too.

**Cost.** None measured. With three shippers on one congested link, the longest queue in 14 seeds was 29 to 47 ms before and is 29 to 40 ms now. The one drain that measures a new path still restarts the stable period.

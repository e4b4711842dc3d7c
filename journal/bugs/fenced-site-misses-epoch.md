# A cut-off third site did not learn the result of a forced failover

**Found by** `test_serving_promoted_site_stays_the_primary_when_a_fork_returns`, once, on an overloaded machine.

**Symptom.** `failover --to b --sites-off a` reached site c, which b could not reach. After a later forced failover to c, `history` omitted the epoch of b.
Site c held the pending promotion throughout, so site a could not have opened.

**Cause.** The command stores the new epoch on the sites that it has fenced. It cleared their list with each request that it sent between the cut and the opening of the target, so a slow target left none.

**Fix.** The command keeps that list until it ends.

**Test.** `ThirdSiteLearnsTheEpochOfATargetThatOpensSlowly`.

**Limit.** A command that is interrupted after the cut still leaves only the pending promotion there.

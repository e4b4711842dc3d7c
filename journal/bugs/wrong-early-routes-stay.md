# The planner kept a wrong early plan forever

**Found by** CI: `test_02_failover_with_unassisted_late_link_loses_nothing` waited 60 s for a.4 to run its own payments, in 6 of 12 runs on an idle machine.

**Evidence.** A dump of every sample, candidate and cost of twelve runs. The first plans come from the initial load, and put all payments of the checker on one instance. Every later candidate had
the right routes for the private accounts, but was estimated at 0.92 to 1.02 against 0.75 to 0.78 for the current routes.

**Causes.**

1. A plan was adopted whole or not at all. The same candidate moved the shared accounts to the coordinator, because some of their payments lock rows, and that instance already ran the benchmark. This imbalance outweighed the saved forwarding.
   The test passed only if the benchmark happened to run elsewhere, or through noise.
2. Each instance has its own tree of value counters, but its leaves were sampled. They linked unrelated groups, and every plan that divided an executor's work was charged transfers that cannot happen.
3. A plan had to move 3% of the load. One private writer has 3.4% on an idle machine, and less on a busy one.

**Fix.** Each fit also yields a partial plan, which moves only the groups whose clients are on one instance. It is judged by forwarding and transfers alone, and needs four samples instead of a share. The sampler omits the counter tree.
A plan that moves no runs now needs to correct most of the wrong routes and 3% of the accesses, instead of 25%; that ends the stall of 250 ms after a parallel load.

**Wrong guess.** The failure was attributed to that threshold of 25%. It is a separate bug: the failing plans all moved runs.

**Rejected.** A partial plan that leaves every other group on its busiest executor. It would join two ledgers that one noisy fit takes for one group, and the next complete plan would separate them again.

**Tests.** `GroupReturnsToItsOriginAlthoughTheOtherMovesOfItsPlanDoNotPay`, `GroupWithOnePercentOfTheRunsReturnsToAnOriginThatIsTheBusiestInstance` and `OutdatedRoutesOfRarelyUsedRangesAreCorrected` fail without the fix. The process test is unchanged.

# A dead learner kept other etcd members out

**Found by** the roles tester, a model: with five members, one died as a learner, and another emptied member logged "too many learner members" without end.

**Cause.** etcd allows one learner, and the launcher looked only at its own entry.

**Fix.** A joining member removes another learner that has been unreachable for 10 s. A learner keeps a marker file until it votes, so that it adds itself again instead of
concluding that the operator removed it.

**Tests.** `test_a_dead_learner_does_not_keep_another_member_out`, `StartRulesTest.RemovesAnotherLearnerOnlyIfItIsUnreachable` and `RemovedLearnerAddsItselfAgain`.

**Cost.** The join takes 10 s longer in this case. A learner that the operator removes and then starts again rejoins, as an empty member does.

# etcd's leader stayed on the standby whose loss needs a write at once

**Found by** a tester, a model.

**Symptom.** With three sites and the list `a,b,c`, the loss of `b` stopped commits for 0.8 to 2.4 s instead of 0.3 s. With `failover_timeout = "250ms"`, a cut between `a` and `b` alone caused a failover.

**Cause.** Both settings make the instances give up their leases in etcd, so they must write to etcd within 100 ms of losing their grants. The leader stayed on `b`, because any clearly nearer site overruled the preferred one.
That write then waited for an election, or was lost in the cut until its copy went to `c` 120 ms later.

**Fix.** While leases are idle, the first standby is the last choice for the leader. `has_idle_leases` now decides both.

**Not chosen.** Counting idle renewals as a sign of life does not help: the cut delays them by more than 250 ms too.

**Test.** `LeaderLeavesTheNearStandbyWhileLeasesAreIdle`. The tester's scripts for both symptoms pass on real processes.

**Cost.** With three sites and one of these settings, each write to etcd crosses the distant link twice, which adds about 60 ms to a takeover (computed, not measured). If the distant member is slow or absent, the leader returns to `b`.

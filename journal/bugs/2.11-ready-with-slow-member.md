# 2.11: "Failover ready" although no lease could be renewed

**Found by** the roles tester, a model.

**Symptom.** With 650 ms on the links of c, `status` said ready. After the loss of a, site b was promoted and never got a write lease.

**Cause.** Readiness counted every member that answered a status request within 1 s. A renewal has 600 ms, and that request does not touch the member's disk.

**Fix.** A member counts only if the standby's [reads through it](3.14-slow-etcd-leader.md) take at most 400 ms beyond the round trip to it. That remainder is its distance from the leader plus its flushes.

**Tests.** `test_failover_is_not_ready_while_it_would_need_a_slow_member`, which fails with the previous program, and `StatusSummaryTest.SlowStoreMemberIsNoPartOfTheMajority`.

**Cost.** The probe has 1 s for three round trips, so a needed member that is over 330 ms away is reported as too slow, although a lease might just hold.

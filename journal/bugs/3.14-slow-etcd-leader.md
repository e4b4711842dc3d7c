# 3.14: the etcd leader was kept on a slow member

**Found by** the roles tester and the histories tester, both models.

**Symptom.** With 350 ms on the links of b, a primary that did not wait for b had no lease for 40 s. With flushes of 400 ms under b's etcd member, it had none for as long as the fault lasted.

**Cause.** The primary moved the leader to b every second. It judged b only by the round trip to its storage, and that estimate rose by 2% per poll.

**Fix.** The probe of the members now times a read through each. `StoreMemberHealth` skips a site if two of its last four reads took over 400 ms, and tries the next site if all did. The round trip,
which also selects a new synchronous standby, is the minimum of the last 5 s.

**Rejected.** Reacting to failed renewals needs no probe, but cannot tell when the member has recovered. Each trial return would stop commits again.

**Tests.** `test_slow_etcd.py`, which fails with the previous program, and `store_member_health_test.cc`.

**Cost.** About 18 more small requests per second to three members.

## The pause before the transfer

Commits still paused for 3 to 5 s, longer than after the loss of that member. etcd's log showed four waits:

| Wait | Change |
|---|---|
| Two slow probes of 1 s each | The first timeout of an outage makes the leader count as slow. Probes still decide when it has recovered |
| One leader check per second | A new target is checked at once |
| A TLS handshake with the slow leader, whose connections were all busy | Leader requests have their own connections |
| No transfer before an epoch's opening is recorded, which needs the leader | That rule no longer applies during an outage |

With 330 or 400 ms on the leader's links and a load average of 110, six runs paused for 0.5 to 1.1 s; with its links cut, four paused for up to 0.8 s. In the first half second of an epoch, six
paused for 1.3 to 1.7 s. `test_a_slow_member_stops_commits_for_less_than_two_seconds` fails with the previous program, and `FirstTimeoutMovesTheLeaderOnce` checks the rule.

**Cost.** One more thread per process that uses etcd. An outage of etcd above 0.6 s that has another cause can add two transfers.

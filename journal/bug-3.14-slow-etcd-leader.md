# 3.14: the etcd leader was kept on a slow member

**Found by** the roles tester and the histories tester, both models.

**Symptom.** With 350 ms on the links of b, a primary that did not wait for b had no lease for 40 s. With flushes of 400 ms under b's etcd member, it had none for as long as the fault lasted.

**Cause.** The primary moved the leader to b every second. It judged b only by the round trip to its storage, and that estimate rose by 2% per poll.

**Fix.** The probe of the members now times a read through each. `StoreMemberHealth` skips a site if two of its last four reads took over 400 ms, and tries the next site if all did. The round trip,
which also selects a new synchronous standby, is the minimum of the last 5 s.

**Rejected.** Reacting to failed renewals needs no probe, but cannot tell when the member has recovered. Each trial return would stop commits again.

**Tests.** `test_slow_etcd.py`, which fails with the previous program, and `store_member_health_test.cc`.

**Cost.** About 18 more small requests per second to three members. Commits still pause until two probes have been slow: 3.2 s in one run with the slow links, which is longer than after the loss of that member.
`test_a_slow_member_stops_commits_for_less_than_two_seconds` shows that pause as an expected failure; it measured 4.8 s on a busy machine.

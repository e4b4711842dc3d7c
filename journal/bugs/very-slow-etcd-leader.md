# An etcd leader behind a very slow link stopped commits

**Found by** a tester, a model.

**Symptom.** With a round trip above 500 ms on the leader's links, commits stopped for 3 to over 27 s. A dead leader costs about a second.

**Cause.** A leader hands over only after the target has acknowledged its last entry, and abandons the transfer after the election timeout of 500 ms. Each renewal adds an entry, and
the leader's heartbeats prevent an election. A late status response of the slow member could also start a transfer back to it.

**Fix.** If a majority answers promptly and no read completes, the coordinator sends the transfer's last message, `MsgTimeoutNow`, to a follower itself. Raft is safe
whenever an election starts, and neither etcd's reads nor the write leases depend on a leader lease. An outdated status response starts no transfer.

**Failed attempts.** The details of the first are lost. With one candidate, some elections failed because a delayed entry had reached only the voter, and the gap was up to 1.2 s. The target now repeats a lost election.

**Result.** With round trips of 0.4 to 1.1 s, 53 runs paused for at most 0.8 s. Before, single runs paused for 2.6 s at 700 ms, 4.4 s at 900 ms and 23 s at 1.2 s.

**Tests.** `test_a_slow_member_stops_commits_for_less_than_two_seconds[700ms]` and both tests of `etcd_store_test.cc` fail without their part of the fix.

**Cost.** Instances use one message of etcd's peer protocol and need its peer ports. It has run only with etcd 3.4.23. The leader is on the primary's site until the next transfer, usually for 0.7 s,
or for as long as the slow member counts as absent.

**Open.** A sudden delay near 1 s can start etcd's own election first. In one of about 90 runs, it needed several rounds, and commits paused for 2.0 s. The test's case of 900 ms therefore stays an expected failure.

The tester of the fixes, a model, raised the round trip to 1.1 s just after the leader had returned to that member. Commits paused for 3.7 to 4.7 s in 7 of 20 such faults, and for 3.1 s in 1 of 8 that came 3 s later.
In the traced case, the follower's status still had the previous term, so it ignored the message, and the next one came 3.3 s later. Repeating the request while no read completes was not tried.

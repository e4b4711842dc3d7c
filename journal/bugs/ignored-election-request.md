# An ignored election request left a slow etcd leader in place

**Found by** the tester of the fix in [very-slow-etcd-leader.md](very-slow-etcd-leader.md), a model.

**Symptom.** When the round trip to etcd's leader rose to about 1 s just after a transfer, commits that wait for no standby paused for up to 4.7 s.

**Cause.** The request names the term of the follower's status. That was still the previous term, so the follower ignored the request, and the coordinator sent the next one 3 s later.

**Fix.** If the target still follows the old leader after the time that an election takes, it gets the request for the next term, at most twice. Repeating the same term would be ignored again. Raft is safe whenever an election starts.

**Test.** `IgnoredElectionRequestIsRepeated`, formerly an expected failure, now also requires the later terms. It uses mock members.

**Cost.** On a machine that starts an election later than 200 ms after its request, a second election can follow.

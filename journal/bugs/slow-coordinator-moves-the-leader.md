# A coordinator with a slow link kept moving the etcd leader

**Found by** the takeover tester, a model.

**Symptom.** With 500 ms between the primary's coordinator alone and etcd, the leader moved every 1 to 3 s. Commits continued, but the leader was often on the primary, whose loss then costs an election.

**Cause.** Reads through every member were slow, which [the fix of 3.14](3.14-slow-etcd-leader.md) took for a slow leader.

**Fix.** A status request needs no leader. While even the nearest member answers it only after 200 ms, no site counts as slow.

**Test.** `SlowLinkOfTheProberMovesNoLeader` fails without it.

**Cost.** Such a coordinator does not notice a leader that is slow too. A timeout before its second slow probe can still move the leader away and back once.

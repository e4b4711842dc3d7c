# Commits waited for the handshakes of an instance that joined

**Found by** the membership tester, a model. It is the remainder of [the join loop](tls-join-stops-commits.md).

**Symptom.** With TLS and a tenth of a core for the joining instance, commits stopped once for 0.7 to 1.8 s. The limit is 1.5 s.

**Cause.** Storage admitted an instance once its agent's probes worked. Its connections to the members, storage, the applier and the standbys were opened afterwards: about 40 in a site of 8. All commits waited for them.

**Earlier attempts.** Deferring the other handshakes shortened the gap. `SSL_MODE_NO_AUTO_CHAIN` saved no measurable CPU time. A rejoin delay was rejected, because each attempt would stop commits again.

**Fix.** With each request to join, the log and the writer open their connections to the instances that the agent reaches, and to the applier. A peer answers once its own connection in the other direction works.
An open primary admits the instance only when that holds for all members. The connections to storage and the standbys start at the same time, but the join does not wait for them, because a standby may be down.
The roles then take these connections through `RpcClient`, so none of them has changed.

**Safety.** The change only delays a join. A prepared connection has carried nothing but `PrepareLink` and `Ping`, and is closed after 2 s without one.

**Rejected.** Standing spare connections between all instances: they need keepalives for as long as the site runs. A timeout of 2 s for the preparation, like that of the probes: on a slow instance it would cancel all handshakes again and again.

**Measured** on real processes with TLS, 4 instances, and 9 busy loops on the core of the joining one, on a busy machine. Four joins of each build, not alternated:

| | Longest commit gap, s | From the start to the join, s |
|---|---|---|
| Before | 1.97; 1.64; 1.75; 1.84 | 1.9 to 2.4 |
| After | 0.19; 0.12; 0.12; 0.10 | 3.3 to 3.6 |

**Cost.** An instance joins an open primary later, by its handshakes and up to one renewal interval of 50 ms. The field of the request exists from cluster version 7 on, so before `upgrade finalize` a join does not wait.

**Test.** `CommitsContinueWhileAJoiningInstanceConnects`, which was expected to fail, now also covers the connections of the writer and to the applier.

# Commits wait for the handshakes of an instance that joins

**Found by** the membership tester, a model. It is the remainder of [the join loop](tls-join-stops-commits.md).

**Symptom.** With TLS and a tenth of a core for the joining instance, commits stopped once for 0.7 to 1.8 s. The limit is 1.5 s.

**Cause.** Storage admits an instance once its agent's probes work. Its connections to the members, storage, the applier and the standbys are opened afterwards: about 40 in a site of 8. All commits wait for them.

**Attempts.** Deferring the other handshakes shortened the gap. `SSL_MODE_NO_AUTO_CHAIN` saved no measurable CPU time. A rejoin delay was rejected, because each attempt would stop commits again.

**A complete fix** opens these connections before the join, and reports their state to the admission. It was not tried.

**Test.** `CommitsContinueWhileAJoiningInstanceConnects` is expected to fail.

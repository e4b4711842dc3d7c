# Open: an etcd outage that begins in a switchover stops all commits

**Found by** a tester, a model.

**Symptom.** A switchover has paused the commits when etcd loses its majority. Writes hang until etcd returns, although all sites and links work. No commit is lost.

**Cause.** Only a write to etcd can cancel a switchover. The primary cannot simply resume: the target may have stored its promotion, having seen the primary idle, and would drop the later commits.

**Failed attempt** (efc0f515, reverted). After 5 s, a primary with a lease and without etcd stored the cancellation in its own site record, and the target stored its promotion there before its cut. Both writes were conditional, so they excluded each other.
But the cancellation was a record that etcd lacked, and any promotion that etcd accepted meanwhile was a *fork* of it. The rules for forks assume that each branch may have commits of its own. Another tester, a model, showed two effects on real processes:

| Trigger | Effect | Cause |
|---|---|---|
| The primary is isolated 4.0 to 4.4 s into a stalled switchover, and its standby takes over without loss. The successor's storage restarts before the links return | Neither site opens, with all sites and etcd reachable. `status` offers `failover --to a --accept-data-loss` as an equal choice, which would drop the successor's acknowledged commits | The primary cancelled under its last lease in etcd, not under a grant, so no other site learned of the cancellation |
| etcd stalls for 7 s from the start of a switchover, and applies the target's promotion after the cancellation (4 of 6 cancellations in one run) | After any later lossless failover from that epoch, the old primary stays `deposed` until a manual `rejoin` | `has_superseded_fork` takes every superseded record for a branch with commits |

**Why it was reverted.** The bug costs availability only while etcd has no majority. The attempt caused outages that outlast their fault, and invited a command that loses data.
Requiring a grant would only narrow the first window, because the primary can be isolated between its last grant and the announcement, and would leave the second effect.

**What is left to try.** The fork rules must know a branch that has only cancelled a role change, within one epoch and term: it yields to a lossless later epoch, and superseding it leaves the automatic rejoin enabled. That needs its own safety argument.
Even then a window remains. Once the target may have sent the new epoch to etcd, nobody knows whether that write applies, so neither site can commit.

**Tests.** The expected failures are `CommitsResumeAfterAnOutageThatPrecedesThePromotion`, `CommitsResumeAfterAnOutageThatFollowsTheStoredPromotion` and `test_commits_resume_when_an_etcd_outage_begins_in_a_switchover`.
The random fault `lose-store-in-switchover` remains, and checks safety and the recovery after the outage.

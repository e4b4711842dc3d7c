# An etcd outage that began in a switchover stopped all commits

**Found by** a tester, a model.

**Symptom.** A switchover had paused the commits when etcd lost its majority. Writes hung until etcd returned, although all sites and links worked.

**Cause.** Only a write to etcd could cancel a switchover. The primary could not simply resume: the target may have stored its promotion, having seen the primary idle, and would drop the later commits.

**Fix.** The primary's site record decides. After 5 s, a primary with grants and without etcd stores the cancellation there, and the target stores its promotion there before it makes its cut. Both writes are conditional.
The cancellation is an ordinary record that etcd lacks, so the existing rules write it to etcd, or supersede a promotion that etcd has accepted meanwhile. No format changes.

**Safety.** The cancellation changes no term, so it affects no other promotion's fence or recovery plan. A paused target meets the cancellation when it resumes. A primary with an old disk is a new storage process, which the target refuses.
A 0.7.0 target does not store its promotion on the primary, so the cancellation needs cluster version 7.

**Open.** Once the primary holds the promotion, the target may have sent the new epoch to etcd, and nobody knows whether that write applies. If the primary resumed, the target could open later without its commits. If the target opened, a cancellation or
an automatic failover could apply instead. Some such write is always in doubt while etcd decides the epoch; the window is the release of the leases and one write. `CommitsResumeAfterAnOutageThatFollowsTheStoredPromotion` is the expected failure.

**Tests.** `SwitchoverIsCancelledWithoutTheStore`, `SwitchoverThatThePrimaryHasCancelledPromotesNobody`, `test_commits_resume_when_an_etcd_outage_begins_in_a_switchover` and the random fault `lose-store-in-switchover`.

**Cost.** A switchover takes one or two more round trips to the primary. If the primary fails just before them, the switchover is cancelled and an automatic failover follows; it used to finish.
If etcd accepts the promotion after the cancellation, and the primary is lost before it has superseded that, the fork needs `failover --accept-data-loss`.

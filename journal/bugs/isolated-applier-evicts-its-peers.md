# An isolated applier got the healthy instances evicted

**Found by** the takeover tester, a model.

**Symptom.** The applier of a primary with two instances lost every link but that to storage. Storage evicted the other instance, which kept its write lease. There was no commit and no failover.

**Cause.** Of two ends of a failed link, storage kept the applier, although that one could not renew its write lease.

**Fix.** Of ends with equally many failed links, storage evicts one that etcd has not answered for 0.5 s. A coordinator without etcd is also evicted in favour of an instance that is waiting to join.

**Wrong guess.** Ranking that above the count of links evicted a healthy instance after one lost etcd request, in seed 5 of `IsolatedInstanceIsEvictedAndStaysOutAfterARestart`.

**Test.** `ApplierThatReachesOnlyStorageIsEvictedInsteadOfItsPeer` fails without it. **Cost.** None.

An applier that [keeps etcd but loses the standbys](partition-evicts-the-standby-link.md) had the same effect.

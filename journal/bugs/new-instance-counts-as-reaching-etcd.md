# Restarts without etcd evicted healthy instances

**Found by** the takeover tester, a model.

**Symptom.** On a site promoted without etcd, two restarts 1 s apart made storage evict the running instances.

**Cause.** The downtime of etcd counted from the start of a process, so each new one looked like a [better coordinator](coordinator-without-etcd.md) for 1.6 s.

**Fix.** Until its first answer, an instance reports at least that downtime.

**Test.** `RestartsWithoutTheStoreEvictNoOtherInstance` fails without it. **Cost.** None.

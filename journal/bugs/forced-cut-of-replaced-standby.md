# A forced cut voided commits that the target had protected

**Found by** the core tester, a model.

**Symptom.** One stream to b was late. The mode degraded, or c became the synchronous standby, and a failed. `failover --to b --accept-data-loss` dropped 15 to 31 commits that b had protected and still held.

**Cause.** The cut kept a standby's redo above its watermark only if it had passed the barrier of the current term.

**Fix.** The cut also consults `replaced_standbys`. That list now outlives its epoch, because a restart or a switchover between the change and the failure had the same effect.

**Tests.** `replaced_standby_test.cc`. Its three `Keeps` cases failed before.

**Cost.** The loss report of such a site says "may be lost" instead of naming an exact tail.

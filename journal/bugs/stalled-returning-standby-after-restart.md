# A stalled returning standby kept its role after a restart of the primary

**Found by** the takeover tester, a model.

**Symptom.** After a failover to b and a restart of its storage, site a stalled as it became the synchronous standby. Site c did not [take the role back](return-of-a-stalled-standby.md).

**Cause.** The ranking took the old primary from the previous epoch, whose primary was b. So a and c ranked equally.

**Fix.** It uses the last epoch with another primary.

**Test.** `ReturningStandbyIsReplaceableAfterAFurtherEpochOfThePrimary` fails without it. **Cost.** None.

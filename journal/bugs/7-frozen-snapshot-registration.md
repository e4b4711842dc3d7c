# The snapshots of a frozen instance never expired

**Found by** a tester, a model, from reading. It was not reproduced on a cluster.

**Cause.** Only the reader enforced the limit of 4 hours, so a paused process with an open connection kept old versions and values for ever.

**Fix.** The applier also drops a registration that has not changed for that long.

**Test.** `RegistrationOfAFrozenReaderExpires`.

**Cost.** None.

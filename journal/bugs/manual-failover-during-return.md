# No lossless manual failover during the return of the old primary

**Found by** the core tester, a model.

**Symptom.** With `automatic_failover = false`, the primary failed just after it had made the old primary its standby again. Both healthy standbys needed `--accept-data-loss`.

**Cause.** Only the automatic failover knew the takeover by comparison with the previous standby.

**Fix.** Both kinds use `check_takeover`, and both copy the previous standby's tails.

**Test.** `RejoinTest.ManualFailoverToTheReturningStandbyLosesNothing`.

**Cost.** None.

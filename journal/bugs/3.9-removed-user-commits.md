# 3.9: a removed user's running transaction committed

Found by the clients tester, a model.

- **Symptom.** A slow one-round-trip transaction committed 10 s after `user remove` had returned.
- **Cause.** The wait for a program polled `find_cancellation_reason`, which did not check the user.
- **Fix.** A revocation is a cancellation reason, for commits, previews and lookups alike, and is reported as 57P01.
- **Test.** `CancellationTest.DemotionOfUserCancelsSubmittedCommit`, which hangs without the fix.
- **Cost.** None.

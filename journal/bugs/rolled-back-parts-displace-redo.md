# A rolled-back large transaction made seeds fail

**Found by** the simulator, in seed 140013135 at d0a9563.

**Symptom.** On an idle primary, each seed failed with `the primary recycled redo`.

**Cause.** Parts without a final record keep their thread's start in the checkpoint for 2^23 SCNs. That thread held 34 MB, which counted against a retention limit of 4 MiB. So storage recycled every segment of the other threads at once.

**Wrong guesses.** Heartbeats that exceed the limit, and a full disk.

**Fix.** The limit excludes redo that only parts hold back. The next large transaction of a thread also releases the parts of the previous one.

**Tests.** `RetentionLimitExcludesRedoThatPartsHoldBack` and `NextTransactionOfTheStreamReleasesPartsWithoutAFinalRecord` fail without it. **Cost.** Such a site retains up to `redo_retention` more.

The redo of that thread itself is now [released at the rollback](rolled-back-parts-retain-redo.md).

# A promoted synchronous standby recycled the redo of its pending export

**Found by** the history tester, a model.

**Symptom.** After `failover --accept-data-loss` to a degraded synchronous standby, the export failed for a while. The site recycled the last copy of an acknowledged, voided commit, and the failure vanished from `status`.

**Cause.** [The guard in storage](forced-export-loses-its-redo.md) compared each stream's end with its own kept SCN. A cut that keeps the durable vector has them equal, and voids records by their dependencies.
The coordinator had a second, correct copy of the condition.

**Fix.** Both use `may_have_void_records`. That also matches lossless cuts, which storage cannot tell apart. So the release no longer waits until the other sites have received that redo: after any failover, two sites that
catch up could have kept each other's disks full. Redo in transit is still retained while there is space.

**Test.** `RedoTest.RedoAboveTheLowestKeptScnOfACutIsRetainedUntilItsRelease`.

**Cost.** While a site retains redo from before any cut, a restarted storage service recycles nothing until an instance of the site runs.

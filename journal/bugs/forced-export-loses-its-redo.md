# The export after a forced promotion could lose its redo

**Found by** the author of that export, who [recorded it as a limit](../decisions/forced-cuts.md), and by the core tester, both models.

**Symptom.** While the export failed, the void records were recycled like any redo, and the report of the failure then vanished. A switchover silently ended even a healthy export. Those records
can be the last copy of acknowledged commits.

**Cause.** Nothing tied recycling to the export, and the export ran only while the site was the primary.

**Fix.** Storage recycles nothing while it retains void records for which it has no release in the current epoch. That is its state after every start, so no message has to win a race. The coordinator
sends the release once the rejoiner has confirmed the export, or at once if the cut was another site's. The rejoiner exports in any role.

**Rejected.** Storing the confirmation in `exported_epoch_id` needs no message, but `seed --discard-data` would have taken it for its own export.

**Test.** `ForcedCutTest.VoidRedoIsRetainedUntilItsExportSucceeds` includes a restart and a switchover. It also failed with only the rejoiner's half of the fix.

**Cost.** An export that never succeeds fills the disk, and commits then stop. `status` names the failure throughout.

# A verified backup could not be restored after 760 epochs

**Found by** a model's independent test of 0.7.0, with 790 switchovers in one `--base-interval`: the restore failed with `site record size exceeds`.

**Cause.** The restored record needs the cut of each epoch after the base backup's checkpoint. The cluster drops its oldest epochs as its checkpoints advance, but nothing advanced the backup's.

**Fix.** A base backup begins after 350 epochs. If none is complete after 700, the series ends with a reported gap, so it never covers an SCN that cannot be restored.

**Cost.** One increment for each 350 role changes. A series that 0.7.0 has already archived beyond the limit still does not restore. `--verify` now fails for it: it builds the record for the last SCN that each base backup serves, and compares its size with the limit.

**Tests.** `EpochsAfterTheNewestBaseAreLimited`, `VerificationFailsIfTheEpochsOfARestoreDoNotFitASiteRecord`.

# Leads about storage and apply

Testers, all models, suspected these from reading, and a model followed them up.

| Lead | Result |
|---|---|
| Abandoned reads of a large frame multiply its memory | Confirmed and fixed: equal reads now share one disk read and one buffer. `RepeatedReadsOfALargeFrameShareOneDiskRead` |
| A file system without hole punching crashes every start after the migration | Fixed: storage refuses such a directory before it changes a file, so the earlier release can still open it. `test_storage_changes_no_file_without_hole_punching` |
| The migration needs 33 MiB, not 32 | The manual now says 34 MiB, which includes the small files of later releases. Calculated, not measured |
| A read at an offset from before a truncation is recorded as damage | No bug. Only a scan from a known boundary reports damage, and it steps over such an offset. `OffsetFromBeforeATruncationIsNotDamage` |
| An unrepairable value never enters the durable damage set | Unchanged. Storage cannot tell it from a reference that a cut has outdated. If no site has the value, the mark would forbid every failover and seed without saving a byte. If an unreachable site has it, the next read repairs it, and `seed` and `rejoin` check the source's values before they erase that site. Every read of it fails and names it |
| An unrepairable value stops relocation and `verify` | Only while a site is unreachable, when the value may still be repairable. `verify` [now continues](verify-stops-at-a-value.md). Relocation continues when that site returns, and deletion waits for it anyway |
| A value of 1 MB that 4,000 rows share may be relocated 4,000 times | No bug, from reading. Each reference counts, so its segment looks full and is not selected. The copies of a selected segment are smaller than that segment |
| A handoff before a buffered change is merged hides a mismatch | [Fixed earlier](1.3-handoff-log-check.md) |
| A frozen instance's snapshots never expire | [Fixed earlier](7-frozen-snapshot-registration.md) |

# An export omitted values that the collector had relocated

**Symptom.** 25 of 40 exported updates lacked their large value, and the seed erased the last copy of 13.

**Cause.** The update's record has the reference from before the relocation, whose segment was deleted. Nothing related it to the copy.

| Option | Why not |
|---|---|
| Keep a segment while retained redo may reference it | An idle site recycles no redo, so a purge would free nothing |
| Search the retained values for the size and checksum | Frames store no value boundaries, and 32 bits give wrong matches in gigabytes |
| Read the row's present reference | The row may be deleted |

**Fix.** A relocation annotates its old and new position, 37 bytes per row. At the first missing value, `ValueQueue` reads those entries from the retained redo and follows them. Relocations by releases up to 0.6.0 have none.
So if a deleted value is still missing, the export also writes the changed rows, which hold the present references. A value that no row references any more is gone from the site too. That costs one scan of the tables.

**Tests.** `FollowsTheRelocationsOfADeletedValue`, `ExportsTheRowOfAValueThatWasMovedAndDeleted` and `RelocationChangesOnlyRowsThatStillHoldTheReference`.

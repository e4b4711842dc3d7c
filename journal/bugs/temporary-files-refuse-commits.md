# A runaway query made storage refuse commits

**Symptom.** With storage and `temporary_directory` on one volume of 5 GiB (tmpfs), a sorted cross join left 512 MiB free, and 141 of 1,000 concurrent inserts got 57P03.

**Cause.** The files left a tenth of the volume. Storage refuses commits below 1 GiB and recycles redo that standbys need below 2 GiB, so every volume under 20 GiB was affected.

**Fix.** They leave at least 4 GiB, or half of a smaller volume. The same run then left 2.5 GiB, and all 473 inserts committed, within 66 ms each. `FilesLeaveTheSpaceThatStorageNeedsOnASmallVolume` checks the rule.

**Rejected.** A lower default of `temporary_file_limit` protects no small volume, and index builds on large tables need the space.

**Not measured.** How much the writeback of these files delays the flushes of redo on a shared physical disk.

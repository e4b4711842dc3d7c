# A full asynchronous standby could not be freed

**Found by** a model's independent test of 0.7.0. The smaller volume of the distant standby filled, so it never received the TRUNCATE that freed space. `status` named no repair, and `seed --discard-data` erased the site and then failed.

**Cause.** The primary kept the truncated pages for that standby's checkpoint, so the seed copied them. A repeated seed resumed on the full disk.

**Fix.** For an asynchronous standby that lags with a full disk, the other sites keep only redo. `status` names the runbook, and `seed --discard-data` starts again on a full target.

**Rejected.** Refusing redo below the reserve: the standby would still have to apply the inserts before the TRUNCATE. Seeding a full standby without `--discard-data`: nothing checks yet that the database fits before the site is erased.
The first version printed the seed command in `status`. The simulated operator ran it at once, also when the disk was full only for a moment.

**Test.** `ValuesTest.AStandbyWithAFullDiskThatLagsHoldsBackNoDeletion`.

**Cost.** After a forced promotion of such a standby, the other sites may need a seed instead of a rewind.

# 0.7.0 restored data from after the finalization

**Found by** a model's test of the upgrade. The restore succeeded, and `IMMUTABLE` functions and `pg_proc` then gave XX001.

**Cause.** The catalog of a backup keeps its old format while it is the [way back](small-backup-bugs.md), so nothing told 0.7.0 where the formats of its contents change.

**Fix.** While the catalog is older than the cluster, the checksum of each new block also covers the cluster version. 0.7.0 takes those blocks for damaged, restores up to them, and refuses a later target.

**Rejected.** Freezing `last_scn` in the old catalog gives a better message, but that format has no place for the true one, and the expiry of 0.7.0 would delete the base backups beyond it.

**Cost.** `backup --verify` of 0.7.0, and of earlier builds of 0.8.0, reports those files as damaged. Redo that was archived only after the finalization counts as later, whatever its SCNs.

**Tests.** `test_previous_release_reads_no_block_from_after_the_finalization`, and with the program of 0.7.0 `test_stored_definitions_and_backups_do_not_change_their_meaning`.

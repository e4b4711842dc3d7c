# A full backup depended on damaged redo

**Found by** the backup tester, a model: after damage to the newest redo file, `backup --full` exited with 0, and a restore from the new base backup failed on the old file.

**Cause.** A base backup needs the redo from its checkpoint, and the open series already held the first part of that.

**Fix.** `--full` reads the redo files that it would share, and starts a new series if one is damaged. An increment takes values only from redo after its parent's checkpoint.
Starting a new series for every `--full` was rejected, because nothing could then be restored to a time during that copy.

**Test.** `test_full_backup_does_not_share_damaged_redo`.

# `backup --full` resumed a damaged base backup

**Found by** the storage tester, a model: after a killed `--full` and a flipped bit, the next `--full` exited with 0, and its restore failed.

**Cause.** A resumed base backup was never read.

**Fix.** `--full` first reads the files and the redo of an unfinished base backup, and starts again if one is damaged.

**Test.** `test_full_backup_does_not_resume_a_damaged_one`.

**Cost.** That read.

# A backup that overlapped a seed of its source omitted pages

**Found by** the operator tester, a model. `backup`, `backup --verify` and `restore` exited with 0, but the restored table had absent pages.

**Cause.** Storage answers page and segment requests while it is being seeded, so the copier took erased pages for unused ones. The check after each step
compared the role, the epoch, the checkpoint and the storage process, and a seed that begins and ends within the step changes none of them.

**Fix.** The check also compares the revision of the site record, which each seed and rewind increments. `verify` compares the applier's token, which a seed replaces, and the source of a seed is the open primary of one epoch.

**Test.** `test_backup_repeats_a_step_during_which_its_source_was_seeded`. Without the fix, the restored database lacks the table.

**Cost.** Each change of the configuration repeats one step of a running backup. `--verify` cannot find this damage in an earlier backup, so the changelog asks for a new one.

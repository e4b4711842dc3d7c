# A repeated `backup --full` made an increment

**Found by** the operator tester, a model. A killed `--full` was repeated after a gap. It exited with 0, but shared the damaged file that it was meant to replace.

**Cause.** The request counted as met once a full base backup had begun. A gap or a forced promotion removes an unfinished one.

**Fix.** The request stays until a full base backup is restorable, and a cut that removes that base backup renews it.

**Variant.** The backup tester, a model, killed `--follow` during the replacement of a damaged base backup, and the same gap made it share the damaged file.
A command that finds an unfinished full base backup now adopts that request. Verifying every shared file was not built: it would stop the archiving while it reads all large values.

**Test.** `test_full_backup_stays_full_when_it_is_resumed_after_a_gap`, which fails without the fix. Only the tester's script covers the cut.

**Cost.** None.

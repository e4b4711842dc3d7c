# A backup from a cut-off standby reported success

**Found by** the backup tester, a model: a command that reached only `c` exited with 0, and held none of 100 commits that were acknowledged before it started.

**Cause.** The target SCN came from whichever sites answered, and a target that was not reached gave only a warning.

**Fix.** The target counts only if the answers show every acknowledged commit. The command archives what it can, and exits with 1 if it has no target or has not reached it.

**Test.** `test_backup_fails_if_it_reaches_only_an_outdated_standby`.

**Cost.** A single backup fails while the synchronous standby is down under maximum protection, because it cannot tell which commits were acknowledged.

**Detached records.** That fix treated a record that a promotion had detached from etcd like an etcd majority. But the primary changes such a record alone, so a cut-off standby still saw itself as synchronous after the protection was lowered.
Such a record now needs the primary, and also the standby if commits wait for it. `DetachedRecordNeedsEverySiteThatCouldHaveChangedIt` tests that.

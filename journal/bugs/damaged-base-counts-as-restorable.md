# `status` called a backup with a damaged base backup restorable

**Found by** the operator tester, a model, from an earlier lead. After one flipped bit, no later SCN could be restored for up to 24 hours, and no alert fired.

**Cause.** `--follow` only logged a file that its page check could not read.

**Fix.** Damage that the newest restorable base backup needs enters the claim as a failure, and starts a full base backup.
That happens at most once per `--base-interval`, because a failing disk would otherwise be filled with copies.

**Test.** `test_following_reports_and_replaces_a_damaged_base_backup`, which fails without the fix.

**Variant.** The backup tester, a model, broke the first fix: the check met the damage while it replayed the previous base backup, and the new one shared that file as its values.
Damage of an earlier base backup now counts against the newest unless that is a full one, so a needless full copy is possible. A single run at first failed, but its retry then exited with 0, so it now replaces the base backup too.
`test_increment_that_may_share_a_damaged_file_is_replaced` covers it.

**Limit.** The check reads only the redo and the pages near changed ones. Other damage takes `--verify` to find.

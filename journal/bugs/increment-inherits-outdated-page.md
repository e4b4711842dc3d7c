# An increment inherited an outdated page after its site was repaired

**Found by** the disk tester, a model. After `verify` and `seed`, a new backup restored half of an acknowledged transfer.

**Cause.** Each page at or below the parent's checkpoint counted as unchanged, without a comparison with the parent's version.

**Fix.** If the parent has a lower SCN than the source, or cannot be read, the increment copies that batch whole.

**Test.** `test_increment_replaces_an_outdated_page_of_its_parent`.

**Cost.** An increment reads all unchanged pages from the directory. Earlier base backups keep the outdated page, and the command logs that.

**Limit.** `--follow` kept the outdated page until its next base backup, which was [fixed later](backup-keeps-unchecked-pages.md).

# An increment inherited an outdated page after its site was repaired

**Found by** the disk tester, a model. After `verify` and `seed`, a new backup restored half of an acknowledged transfer.

**Cause.** Each page at or below the parent's checkpoint counted as unchanged, without a comparison with the parent's version.

**Fix.** If the parent has a lower SCN than the source, or cannot be read, the increment copies that batch whole.

**Test.** `test_increment_replaces_an_outdated_page_of_its_parent`.

**Cost.** An increment reads all unchanged pages from the directory. Earlier base backups keep the outdated page, and the command logs that.

**Limit.** The operator tester, a model, confirmed that `--follow` restores the outdated page until its next base backup, also to SCNs after the repair. That takes `discard-page-scns`,
with which the operator accepts unchecked pages, so the runbook now asks for a backup. No automatic trigger was built: a site's status has no mark of a finished seed, and an increment
after each change of a site record would read the whole directory after each degradation.

# A copy of a backup took or released the claim of the original

**Found by** two independent tests of 0.7.0, both by models. After `cp -a`, a backup into the copy or its `--release` ended the retention for the original, whose stopped follower `status` no longer showed.

**Cause.** The claim was named only by the catalog's identifier.

**Fix.** Its name also depends on the location: the inode and birth time of a directory, or the endpoint and URL in an object store. A claim of 0.7.0 with the same path keeps its name until the upgrade is finalized, and is then replaced. At first it was kept for good, so a later rename left it behind, as a model's test of the fix showed.

**Failed attempts.** My first fix only refused `--release` under another path, which left the worse case of a second follower. The path cannot name the claim, because a copy on another machine usually has the same one. The host name changes with each restart of a container.

**Cost.** After a move to another file system, the old claim stays, and alerts, until it is released.

**Test.** `test_copy_of_a_backup_has_its_own_claim`.

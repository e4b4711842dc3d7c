# A backup copied an outdated page from a restarted site

**Found by** the copy tester, a model. A disk dropped the writes of a busy page and kept its SCNs. After a restart, `backup` succeeded and `restore` failed.

**Cause.** An earlier process's entry above the checkpoint matched any version, because recovery may have repeated a format. Only an applier checks such a page by the redo.

**Fix.** A repeated format is still above the checkpoint at the crash, so other readers get no version at or below it. An applier's read corrects the entry in both directions, so that a later checkpoint causes no false report.

**Tests.** `OnlyAnApplierGetsAnOldPageWhoseEntryIsAboveTheCheckpoint` and `RepeatedFormatThatRecoveryHasReadIsNoDamageAfterASecondCrash`.

**Cost.** A lost write that recovery would repair now counts as damage if a copy reads the page first, until the applier reaches it.

# A move of the applier role ended snapshots

**Found by** the storage tester, a model, with a pause of the applier in 0.4.0. Since 0.5.0 a successor inherits the version files, and that case passes. The core tester, also a model, then
lost a snapshot when the role passed through a second instance that was dead too.

**Cause.** Storage removed the files after any token that had not opened them. That was meant for seeds.

**Fix.** It removes them when the site is empty or has no applier.

**Tests.** `FilesSurviveAnApplierThatNeverStartedButNoEmptyRole` and `LongSnapshotTest`.

**Cost.** None.

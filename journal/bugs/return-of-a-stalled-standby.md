# A stalled site became the synchronous standby

**Found by** a model, which scripted the case that the simulator's progress check had [exempted](6-simulator-checks.md).

**Symptom.** An apply worker of the old primary's only instance stalled shortly before its automatic return. The site became the synchronous standby anyway, and commits
stopped until an operator changed the standby. Without the automatic return, that fault of an asynchronous standby would have cost nothing.

**Cause.** A sample cannot show a stall that has just begun, and the barrier, which ended the provisional state, needs only stored redo.

**Fix.** The returning site stays provisional until it has applied the redo up to its barrier, and a sample that starts at least 0.8 s after the change shows no stalled loop
and answering data files. Otherwise the previous standby replaces it. The samples before the change check the loops and data files too.

**Failed attempt.** Waiting only for apply left 5 of 32 seeds failing: the stalled worker had no page in that redo.

**Test.** `FaultBeforeReturnTest.CommitsContinue` with `apply-1` failed in 10 of 16 seeds, and now passes 32. Isolation, a hanging disk and stalls of five other loops had passed before.

**Cost.** The return is final about 0.8 s later. Commits are protected meanwhile, and the site can take over.

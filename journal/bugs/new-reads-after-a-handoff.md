# New transactions got 72000 after the applier was paused or killed

A tester, a model, suspected it. Random handoffs with a backlog in simulated time showed the first two causes in 48 of 900 seeds. None of 1,500 fails now, with reads from 110 ms after the fault on. Reading found the third.
In 80 pauses and kills of real processes, only transactions from before the fault failed.

| Cause | Fix | Test |
|---|---|---|
| A paused applier closes no connection, so new transactions on a standby shared the registration of its last commit point. Its stored pages could be newer | A registration is shared for 100 ms | `NewSnapshotSharesNoRegistrationOfASilentApplier` |
| A successor buffers the backlog of hot pages. Their load applied it at once, which wrapped the history before the workers knew a new snapshot | The history that such a snapshot may need is pinned, so a load gets further rings | `NewSnapshotSurvivesTheLoadOfPagesWhoseBufferedChangesExceedTheHistory` |
| A large record that was merged just before the first commit point did not hold that commit point | It does | `FirstCommitPointBeforeALargeRecordCanBeRegistered` |

**Cost.** While the applier is silent, new reads wait even if their pages are cached. A reader of an idle site makes up to ten more round trips per second.

A transaction that began before the fault, or up to 100 ms after it, can still get 72000 if it is younger than 5 s, as the guarantees say.

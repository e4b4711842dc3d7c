# An executor that lost its storage link sent 08007 to healthy origins

| | |
|---|---|
| Found by | The history tester, a model |
| Symptom | After a cut between the executor and its storage, every forwarded payment in flight got 08007: 40 of 40 in 5 cuts |
| Cause | The executor declares its storage failed after 650 ms and expires its results. Storage evicts it only after 700 ms, or a second if the cut is one-way, so the origins never read its stream. [The earlier fix](leaving-executor-unknown-outcomes.md) covered only an executor that leaves |
| Fix | An origin holds another instance's unknown outcome for 700 ms, and reads the stream if that instance has left by then. A cancellation or an outage of the origin ends the wait |
| Defeated | The tester of the fixes, a model, restored the link after 0.75 s. Nobody was evicted, and the executor had discarded its results. It now keeps them for the same 700 ms, and sends those that storage accepts. `OriginsLearnTheOutcomesOfAnExecutorWhoseStorageLinkReturnsBeforeItsEviction` fails without that |
| Rejected | Holding the results at the executor. It cannot tell its own link from a failure of storage, after which clients would wait beyond the takeover |
| Test | `SurvivorsLearnTheOutcomeOfEachPaymentOfAnExecutorThatLosesItsStorageLink` fails without it |
| Cost | An 08007 from an executor that stays a member arrives up to 0.75 s later |

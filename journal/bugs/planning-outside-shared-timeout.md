# A pipeline of distinct statements outlasted its timeout

| | |
|---|---|
| Found by | A tester's lead; the clients tester, a model, confirmed it |
| Symptom | On a busy machine, 250,000 distinct UPDATEs before one Sync got 57014 after 27 s, with a timeout of 2 s |
| Cause | Each Parse had its own timer, and the shared one started only with the program |
| Fix | The time of the deferred steps counts towards it, without the waits for the client. An implicit transaction that has a write fails as soon as it is used up |
| Test | `CancellationTest.PlanningCountsTowardsTheTimeoutOfOneRoundTrip` |
| Cost | Two clock readings per message while a timeout is set |

A block with BEGIN needed [a further fix](pipelined-block-exceeds-timeout.md).

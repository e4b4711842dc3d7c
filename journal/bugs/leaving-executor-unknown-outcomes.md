# An executor that left sent 08007 to healthy origins

| | |
|---|---|
| Found by | The takeover tester, a model |
| Symptom | After a connection reset the executor left the site. Clients of the other instances got 08007 for committed transactions |
| Cause | It expired its held results as unknown. They arrived before the new view, so the origins did not read its stream |
| Fix | An executor that leaves or ends its role drops the forwarded results that have a record |
| Test | `SurvivorLearnsTheOutcomeOfEachPaymentOfAnExecutorThatLeaves` |
| Cost | Those clients wait for the new membership, as after a crash |

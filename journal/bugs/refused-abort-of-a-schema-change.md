# A cancelled constraint rejected writes after an outage

| | |
|---|---|
| Found by | The history tester, a model. The second trigger comes from reading |
| Symptom | An online `ADD CHECK` was cancelled while commits were refused, or its first commit had an unknown outcome. After commits resumed, valid writes got 23514 for about 11 s |
| Cause | The session submitted its abort once, and none for a change whose identifier it had not received. Only the collector then removed the change |
| Fix | A fiber repeats the abort every 100 ms, also after the session has ended. The identifier follows from the statement's random seed, so the session knows it in advance |
| Tests | `OnlineSchemaChangeTest.RefusedAbortIsRepeated` and `StartWithAnUnknownOutcomeIsAborted` |
| Cost | One more commit after a schema change with an unknown outcome |

The constraint is still enforced until the next attempt, so for up to 100 ms and one commit after the outage. Waiting for the abort instead would delay the cancellation by the whole outage.

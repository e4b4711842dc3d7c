# Bug 4.6: a cancelled statement was dispatched again

| | |
|---|---|
| Found by | The histories tester, a model |
| Symptom | A statement that was cancelled while its executor failed committed on the next executor |
| Cause | The origin checked cancellations every 50 ms, but not when it dispatched a program |
| Fix | Every dispatch checks the cancellation first |
| Test | `CommitPathTest.CancelledRequestIsNotDispatched` failed without the fix |
| Cost | One atomic load per program |

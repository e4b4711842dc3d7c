# Bug 3.23: schema changes and lookups behind large transactions

| | |
|---|---|
| Found by | The transactions tester, a model |
| Symptom | A CREATE TABLE was passed by every later large transaction, or stopped unrelated commits for 10 s. A key lookup waited 10 s for a guard page |
| Cause | A short transaction that needs pages of several instances loses its pins to each sliced run. After three releases it kept them instead, which blocked the other instances. A short read got the whole commit timeout |
| Fix | Such a transaction becomes a sliced run, which keeps its pages and wins conflicts by age. It starts only when it has the contested page. A short read is refused after 15 to 30 ms, and its session reads a snapshot |
| Tests | `LargeTransactionTest.SchemaChangeIsNotStarvedByLocalSlicedRuns`, `SchemaChangeBehindRemoteSlicedRunsBlocksNoThirdWriter` and `ShortReadIsRefusedInsteadOfWaitingForARemoteSlicedRun` failed without the fix |
| Cost | Escalated transactions of one instance run one at a time |

The work for 0.5.0 had already made a stalled transaction release its pins, which covers a single large transaction.
Large transactions of another instance can still pass a schema change a bounded number of times: in the test, two do.

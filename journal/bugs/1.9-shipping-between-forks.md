# Bug 1.9: shipping between forks with one epoch number

| | |
|---|---|
| Found by | The tester of open leads and the roles tester, both models |
| Symptom | After a false `--sites-off`, a standby stored the redo of the other fork, passed its own primary's barrier with it, and lost commits in a "lossless" failover. In another order, one foreign frame blocked a healthy standby for ever |
| Cause | Shippers and receivers compared the database and the epoch number. Separately, only a valid frame cleared an ingest's refusal, and a shipper sent nothing while it saw one |
| Fix | Reports and acknowledgements carry the epoch's random identifier. A foreign shipper accepts no acknowledgement, so it never learns the session identifier that chunks need. After a refusal, a shipper reads the frames from storage again and repeats them every 50 ms, which also covers a flipped bit in its memory |
| Tests | `ForkShippingTest.StandbyGetsNoRedoFromThePrimaryOfAnotherFork` failed in 8 of 8 seeds without the fix. `ShipperTest.ResumesFromStorageAfterARefusedFrame` failed too |
| Cost | 8 bytes per report and acknowledgement, and 4 per acknowledged stream, in the unreleased wire version 4 |

The epoch's start SCN was considered as its identifier, because every view has it. Two promotions from one record can choose the same one.
